# Open: several gross faults among few sites hide each other

**Found by** an independent tester (a model): `t-engine/echoes_on_several_beacon_paths` and `swapped_beacons_silence_an_airport`.

**Seen.** Three of seven stations hear the beacons 300 to 1,500 ns late, under four aircraft. Eight of 30 worlds have runs of wrong reports, up to 105 long and 490 m off.
With an airport's two beacons swapped in the survey, four of six worlds have no report, and two name sound stations.

**Cause,** by reading only. The search adopts one fault at a time, and the gate knows only the stories that differ from the best by one fault.

**No fix has been tried.** Once one gross fault is adopted, a story in which every bias is free could be weighed as a rival. Swapped beacons could be a fresh start of the search.

**Tests.** `KnownBug.EchoesOnTheBeaconPathsOfThreeStationsAmongSevenMoveAircraft`, `KnownBug.TwoBeaconsWithSwappedAddressesAreNotBothNamed`.

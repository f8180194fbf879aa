# Several gross faults among few sites hid each other

**Found by** an independent tester (a model): `echoes_on_several_beacon_paths` and `swapped_beacons_silence_an_airport`.

**Seen.** Three of seven stations hear the beacons 300 to 1,500 ns late, under four aircraft. Eight of 30 worlds had runs of wrong reports, up to 105 long and 490 m off.
With an airport's two beacons swapped in the survey, four of six worlds have no report, and two name sound stations.

**Cause.** The search adopts one fault at a time. Traces show it settling on three to eight false faults, and raising the region's roughness to 45 m to cover the rest. The true story was far likelier, but no single change led to it.

**Fix.** Among up to ten stations, a gross fault starts a second search. It begins with a free delay at every station, so that aircraft alone time them, and keeps the delays that differ from most. The likelier result wins.

**Result.** In 200 worlds of 30 s, 13 reports are wrong for 161, and 9,317 right for 9,805. That cost is the guard for a wrong datum: a story with three stations of seven over 150 m off withholds every fix, even when it is true.

**What failed.** A start that forgot which biases were drifting took a creeping beacon for delays, and halved the reports of `ALoneBeaconThatCreepsAwayIsNoticedByOneAircraft`.

**Open.** The swapped beacons, and [the one world](lasting-faults-that-remain.md) that still has a run.

**Tests.** `FewStations.EchoesOnTheBeaconPathsOfThreeStationsAmongSevenMoveNoAircraft`, `LastingFaults.EchoesOfTheBeaconAtThreeStationsAmongSevenMoveNoAircraft`, `KnownBug.TwoBeaconsWithSwappedAddressesAreNotBothNamed`.

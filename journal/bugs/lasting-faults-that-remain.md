# With no beacon, some lasting faults still give wrong positions (open)

**Found by** an independent tester (a model): `echo_under_ten_aircraft_gives_wrong_positions`, `two_wrong_surveys_give_wrong_positions`, `large_false_altitude_moves_aircraft`.

**How it showed.** An echo of 600 ns among five `gnss` stations, under ten aircraft, put 90 reports in a row up to 596 m off. Two of six stations surveyed 200 m off spoilt 116 of 131 in one world, where 0.5.0 had 39. An encoder 10,000 ft off gave 21 in a row.

**Likely cause.** Enough aircraft acquit a station, and its suspected echoes are then forgotten. Faults are weighed one at a time. No fix was tried.

**Test.** None yet.

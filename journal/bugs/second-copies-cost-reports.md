# With no beacon, late second copies of replies cost reports (open)

**Found by** an independent tester (a model): `second_copies_delay_a_start_with_no_beacon`.

**Recipe.** Eight sound `gnss` stations with no beacon, under eight aircraft. Each station hears 30% of the replies again, 60 to 200 µs later, by a reflection.
The tester's ten worlds of 120 s from a cold start have 6,328 of 9,600 reports, where 0.5.0 has 8,059. Five worlds of `tests/pipeline/thin_worlds.py second-copies` deliver 85 to 98%, where 0.5.0 delivers 98 to 100%.
With no copies they deliver all. No report is wrong.

**Cause.** Not traced, and no fix has been tried. In one world the verdict had `stations_lost` and `station_in_doubt`.

**Test.** `KnownBug.LateSecondCopiesOfRepliesCostReportsWithNoBeacon`.

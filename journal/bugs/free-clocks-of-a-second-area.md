# The free stations of a second area were never used

**Found by** an independent tester (a model): `free_stations_of_a_second_area_are_never_used`.

**How it showed.** Low aircraft there got none of 321 reports.

**Cause.** Only the largest piece of a region could place a reply for a clock that was sought.

**Fix.** The largest piece that heard the reply places it. The script has all 321.

**Test.** `TimeSources.FreeClocksAreFoundInASecondArea`.

# The free stations of a second area are never used (open)

**Found by** an independent tester (a model): `free_stations_of_a_second_area_are_never_used`.

**How it showed.** Low aircraft there got none of 321 reports.

**Likely cause.** Only the largest piece of a region counts as known. No fix was tried.

**Test.** None yet.

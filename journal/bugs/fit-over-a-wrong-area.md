# The verdict was fit while one area was grossly wrong

**Found by** a reading of the code (N17).

**How it showed.** Aircraft in one area could all contradict their positions, with no effect on the verdict.

**Cause.** ADS-B was tallied only over the whole network.

**Fix.** It is also tallied in squares of half a degree, where it takes five aircraft.

**Test.** `Judging.MostAircraftOfOneAreaDisagreeingDegradesIt`.

**Cost.** GNSS spoofing in one area now degrades the verdict too.

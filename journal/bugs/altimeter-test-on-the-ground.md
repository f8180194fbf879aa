# A parked aircraft's height climbed with its altimeter test

**Found by** an independent tester (a model): `field/altimeter_test_on_the_ground`.

**How it showed.** The height rose to 480 m above the truth, with a bound of 59 m.

**Cause.** The aircraft stood below the stations, and the false altitude was near its mirror image above them, which the timing cannot tell from it.

**Fix.** When an altitude rises by over 150 m on one spot, the bound covers the level that it rose from, until the timing bears the climb out.

**Test.** `ModeSClaims.AnAltitudeThatClimbsOnTheSpotGivesAHeightOnlyIfTheTimingBearsItOut`.

**Cost.** A helicopter or drone that climbs straight up has no `height_m` meanwhile. It keeps its pressure altitude.

# A low aircraft whose encoder failed to -1,000 ft was shown as two (its cost is open)

**Found by** an independent tester (a model): `mirror_image_becomes_a_twin`. 0.5.0 did not have it.

**How it showed.** 16 of 200 aircraft at 400 to 1,350 m got a second target at their own place, which outlasted the fault.

**Cause.** The false altitude lay near the aircraft's mirror image under the stations, so the solver settled there. That timed height then passed for [proof of another level](stacked-twins.md).

**Fix.** A timed height under the level of the stations proves no level. Now none of the 200 has a second target.

**Test.** `ModeSClaims.ALowAircraftWhoseEncoderFailsToItsLowestReadingStaysOneTarget`.

**Cost.** Two aircraft on one address that fly stacked, one of them below the stations, stay one target whose altitude may be either's, as in 0.5.0 (`twin_under_mountain_stations`, `KnownBug.ATwinThatFliesUnderStationsOnMountains…`).

# A taxiing aircraft was put at the 35,000 ft that it sent

**Found by** an independent tester (a model): `field/altitude_on_the_ground`.

**How it showed.** 48 of 57 reports had a height of 10,935 m, to within 56 m.

**Cause.** Near the level of the stations a fix has no height, so nothing was held against the altitude.

**Fix.** Such a fix still gives a ceiling, and an altitude that is four standard deviations above it is in doubt.

**Test.** `ModeSClaims.AnAircraftOnTheGroundIsNotPutAtTheFlightLevelThatItSends`.

**Cost.** None that was measured.

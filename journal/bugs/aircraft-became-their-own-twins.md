# Aircraft became their own twins in a joined feed

**Found by** an independent tester (a model): `feed5/aircraft_become_their_own_twins` and `returning_aircraft_becomes_its_twin`. After 65 s away, up to 27 of 53 aircraft were `ADDRESS-2` for good.

**Cause.** A forgotten address rested until the next sweep, and an aircraft that returned meanwhile was taken for a second. So was one that the other centre found over 20 km from where it was last seen.

**Fix.** An address rests only if it was just shown. It is two aircraft only if a centre says so, or if both hear it far apart at one time. A twin takes the plain address once that is free and its centre uses it.

**Tests.** `JoinedTracks.AnAircraftThatReturnsIsNotItsOwnTwin`, `NorIsOneThatTheOtherCentreFindsFarAway` and `ATwinTakesThePlainAddressOnceTheOtherIsGone`.

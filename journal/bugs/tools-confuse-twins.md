# `explain` and `assess` confused two aircraft on one address

**Found by** an independent tester (a model): `assess_misjudges --twin`.

**How it showed.** `wam explain` said that a vanished aircraft was reported, at the other's place. `wam assess` counted the other's replies as its misses.

**Cause.** Both went by the address alone.

**Fix.** A callsign or a squawk picks the aircraft that had it. While only a further aircraft is reported, replies are no sign of the first.

**Tests.** `Recorded.AnAircraftIsNotCalledReportedForAnotherOnItsAddress` and `Assess.RepliesOfASecondAircraftOnAnAddress…`.

**Cost.** An aircraft that is lost for good, while another on its address is reported, has no misses in an assessment.

# Stamps that agreed were taken for UTC, up to 5 s behind it

**Found by** independent testers (models): `audit/clocks_behind_utc`, `audit/clocks_that_meet_move_utc`, `engine/slow_crystals_move_utc` and
`field/gps_time_a_second_slow`.

**How it showed.** Slow crystals, GPS time a second slow, or just two counters that met, dated every report early. At 0.9 s the p95 was 234 m, and
beyond 1.5 s nothing was reported.

**Cause.** Any three stamps that agreed outranked all the agents, and the stations that disagreed were left out of the test.

**Fix.** Most of an island's stamps must agree, and lie within 750 ms of the hand-overs, or 60 ms for crystals.

**Test.** `UtcTie.StampsThatAgreeAreNotBelievedAgainstTheAgents`, `AMinorityOfClocksThatMeetIsNotBelieved` and
`SlowCrystalsOfOneMakeDoNotTakeUtcAlong`.

**Cost.** [A lasting delay before every agent](delay-before-every-agent.md) now dates reports late.

# `explain` and `assess` confused two aircraft on one address

**Found by** an independent tester (a model): `assess_misjudges --twin`.

**How it showed.** `wam explain` said that a vanished aircraft was reported, at the other's place. `wam assess` counted the other's replies as its misses.

**Cause.** Both went by the address alone.

**Fix.** A callsign or a squawk picks the aircraft that had it. A reply counts for the aircraft whose reported place fits its stamps, or else for one that is unreported. Dropping all replies while only the second was reported, as was first tried, hid the misses of a lost one.

**Tests.** `Recorded.AnAircraftIsNotCalledReportedForAnotherOnItsAddress`, `AssessTwins.OneThatIsLost…` and `Assess.RepliesOfASecondAircraftOnAnAddress…`.

**Cost.** Replies that under four stations time count for the reported aircraft.

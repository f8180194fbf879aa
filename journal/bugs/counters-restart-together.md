# Restarting all agents together stopped all reports

**Found by** independent testers (models): `engine/counters_restart_together`, `engine/agents_restart_together_live` and
`deployment/agents_restarted_during_a_stop`.

**How it showed.** Counters that had drifted went back to their wall clocks at once. Reports stopped or were misdated for the rest of the run.

**Cause.** When all hearers of a beacon step, none contradicts another. So no clock was found anew, and the old bounds on UTC stayed.

**Fix.** A cell whose hearers have all stepped starts a new scale, and a clock that is found anew forgets its hand-overs.

**Test.** `UtcTie.ClocksThatAllRestartAtOnceAreBackWithinSeconds` and `ClocksThatAllStepAlikeAreBackWithinSeconds`.

**Cost.** None that was measured.

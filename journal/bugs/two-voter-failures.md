# Open: reports wait after two overlapping failures of voters (N21)

**Found by.** A reading of the code.

**How it showed.** N1 is dead, and n2 restarts within 4 s. Reports stop until n1 returns or an operator runs `wam go-on-without`,
although two voters are up.

**Cause.** N1 and n2 may have settled a cut that n3 never saw, and n3 cannot tell n2's disk from an old copy. Going on could lose
acknowledged receptions.

**State.** Left as it is: silence is the brief's answer. Dropping an elector sooner only changes which pair of failures waits.
The one case that was a single failure, a restart of an etcd member after a revocation, is now only the fallback where its connections cannot be closed.
A retirement with one other voter's death is no such case: in the simulation, 45 kills at steps of 50 ms after the command gave at most 365 ms of silence.

Status, the log and the guide name the order and its risk.

**Tests.** `ColdStart.StatusAndTheLogNameTheOrderThatEndsAWait`; `KnownBug.ARestartJustAfterAnotherVotersDeathStopsReports`.

**Shown again** by an independent tester (a model): `restart_after_a_death_stops_reports`. [A second reading](../second-reading.md) upholds the argument for a crash, and not for an orderly restart.

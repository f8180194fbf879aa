# Two passing failures of jobs stopped reports for good

**Found by** an independent tester (a model): `two_failed_jobs_stop_reports`. It came with [the rule that two copies must agree](results-published-unchecked.md).

**How it showed.** One allocation failed in a job on n1, and half a second later one on n2. With all three nodes up, no report came until one was restarted.
With n3 down, one such failure was enough.

**Cause.** A failed stage waited for a skip, which takes the same tick on two nodes, or for a checkpoint, which now takes two copies. Neither could come.

**Fix.** The node tries the stage again. That must not race with a skip, or a tick could be published as computed and recorded as skipped. So a failure
names the last cut that may count it, 160 ticks on, and the node waits until that cut is settled. Each retry that fails stands 160 ticks longer, so that
the failures of a stage that hangs for 10 s come to overlap.

**Tests.** `FailedJob.*`, `Proposing.AFailureThatNoLongerStandsGivesNoSkip`.

**Cost.** Such a pair of failures is still 4 to 5 s of silence.

**Not taken.** Retrying once before telling anyone would double the silence of a hang, and a node that is short of memory for a second would fail both times.

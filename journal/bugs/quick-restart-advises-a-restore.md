# After a quick restart, status advised a restore

**Found by** an independent tester (a model): `quick_restart_advises_a_restore`.

**How it showed.** After a stop of 0.3 s, status said that no stations could confirm the disks, in 7 restarts of 16.

**Cause.** Replies from before the stop gave a report before the stations were back. The warning was set then, and never withdrawn.

**Fix.** It ends when two stations have vouched. **Cost.** None.

**Test.** `Vouching.ThatComesAfterTheFirstReportEndsTheWarning`.

# A new archive left out the reports before its first checkpoint

**Found by** an independent tester (a model).

**How it showed.** With equal retentions and no fault, a new archive exited with 0 and lacked the stored reports of ticks 4096 to 4479.

**Cause.** Older reports were wanted only if their floor was below that of receptions. The archive begins at a checkpoint, up to 16 s above that.

**Fix.** They are wanted if their floor is below the archive's first tick.

**Test.** `Archives.TheReportsBetweenTheFloorAndTheFirstCheckpointAreCopied`.

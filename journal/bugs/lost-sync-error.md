# A checkpoint could pass reports that a failed sync had lost

**Found by** a reading of the code.

**How it showed.** Not seen on a running system.

**Cause.** Only the caller of a failed sync heard of it, and the next sync found nothing to do. A writer that repair
pushed out of the four open ones was never synced either.

**Fix.** Unsynced records stay in memory, and are written to a new file before any later sync succeeds. A writer that
has some is not closed.

**Test.** `FailingDisk.NoCheckpointPassesReportsThatAFailedSyncLost`,
`FailingDisk.RepairOfManySpansLeavesNoReportsUnsynced`.

**Cost.** A few seconds of encoded reports in a node's memory, and a span of them in `wam archive`.

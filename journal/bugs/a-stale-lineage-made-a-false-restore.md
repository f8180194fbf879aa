# Status warned of a restore that had not happened

**Found by** an independent tester (a model).

**How it showed.** A node was shut out by a wrong clock, all restarted, and its clock was set right. In some runs status then warned that history was restored, though `seq` was unbroken.

**Cause.** The returning node gave a fresh settled tick with its old lineage. `mark_break` stored the pair, so the restart then seemed to have replaced ticks.

**Fix.** A lineage whose last branch is an earlier one of the stored lineage is not stored.

**Test.** `HistoryNote.AReturningNodesOldLineageMakesNoBreakOfARestart`.

**Limit.** If the stale answer comes before any that has the new branch, it is still stored. That order has not been seen.

# A tick that had been published was skipped (open)

**Found by** an independent tester (a model): `published_tick_is_skipped`, `feed_ends_at_a_skip`.

**How it showed.** An allocation failed on two nodes, and again as they computed from the checkpoint. About 100 reports then changed under their `seq`, the stored ones too, and status said `healthy`.
One skip in ten also ended live feeds with "no publisher has report".

**Cause.** Both rules took a publisher's present place for the furthest that it had been, and that falls when all go back to a checkpoint.

**Fix.** Each node tells the furthest tick that it knows to have been published, starting from its stored reports, and no stage skips a tick up to that.
A publisher turns a consumer away for being ahead only after 2 s of being live without going back.

**Tests.** `FailedJob.InATickThatWasPublishedIsNotSkipped`, `FailedJob.InATickThatWasPublishedBeforeAllRestartedIsNotSkipped`, `FailedJob.ASkipTurnsNoConsumerAway`.

**Cost.** A start reads the last stored tick. A stage that once computed a tick, and then always fails in it, stops reports.

**After a crash of every node** the reports of the last second or so may be on no disk, and a skip there gave their numbers to others. Ruling the skip out would take a sync before each tick is published.
So a skip of a tick from before the present epoch now makes `seq` leap (`FailedJob.ThatFailsAgainInATickThatNobodySpeaksForLeavesANamedGap`). It also does if that tick
always failed and was never published, which the founders cannot know. The simulation allows a leap for just that (seed 79).

**Replay then differed from the feed,** as a reading of the code showed. A tick that was published can be computed, so its failure is a passing one. Such a tick is now tried again, and skipped only if that fails too
(`FailedJob.InATickThatWasPublishedAndNeverStoredIsTriedAgain`). That costs 4 s more of silence where a tick always fails.

**A failure that began with the restart and lasted was still skipped,** since on the disks it looks just like a tick that never worked. But a consumer that resumes names its next tick, and that now counts as word that the tick was published
(`FailedJob.ThatKeepsFailingInSuchATickIsNotSkippedIfAConsumerHadIt`). Reports then wait until the stage works, as they do for a stored tick.

**What remains (open).** If no consumer that had the tick returns before its second failure, about 4 s after the start, it is skipped (`KnownBug.APublishedTickThatKeepsFailingIsLostIfNoDiskOrConsumerSpeaksForIt`).
Its numbers are not used again, a feed that resumes there is told of the gap, and `wam replay` names it, with `--published` too.

**Weighed.** Never skipping such a tick would let one that crashes every node stop reports for good. A sync before each tick is published would add that sync to every report's age, and stop reports while disks fail.

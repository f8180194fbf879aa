# A tick that had been published was skipped

**Found by** an independent tester (a model): `published_tick_is_skipped`, `feed_ends_at_a_skip`.

**How it showed.** An allocation failed on two nodes, and again as they computed from the checkpoint. About 100 reports then changed under their `seq`, the stored ones too, and status said `healthy`.
One skip in ten also ended live feeds with "no publisher has report".

**Cause.** Both rules took a publisher's present place for the furthest that it had been, and that falls when all go back to a checkpoint.

**Fix.** Each node tells the furthest tick that it knows to have been published, starting from its stored reports, and no stage skips a tick up to that.
A publisher turns a consumer away for being ahead only after 2 s of being live without going back.

**Tests.** `FailedJob.InATickThatWasPublishedIsNotSkipped`, `FailedJob.InATickThatWasPublishedBeforeAllRestartedIsNotSkipped`, `FailedJob.ASkipTurnsNoConsumerAway`.

**Cost.** A start reads the last stored tick. A stage that once computed a tick, and then always fails in it, stops reports.

**What remains.** If every node crashes, the reports of the last second or so may be on no disk. A stage that then fails on two nodes in one of just those ticks is still skipped.
Ruling that out would take a sync before each tick is published (`KnownBug.AFailureInATickThatWasPublishedAndNeverStored…`).

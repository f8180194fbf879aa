# Replacing every voter lost the checkpoint that the oldest ticks replay from

**Found by** an independent tester (a model).

**How it showed.** With a retention of minutes, all three voters were replaced. The oldest ticks that were kept no longer replayed.

**Cause.** Repair was content with any checkpoint in a span. A new voter saves one of its own at once, so it never fetched the span's
first, by which the old voters had set the floor.

**Fix.** A voter wants a checkpoint from the first 768 ticks of each span, and a leaver is not drained until it has asked. One that no live
node has may never have been made, so a dead node is not awaited for it.

**Test.** `Floors.KeepTheirCheckpointThoughEveryVoterIsReplaced`, `Floors.AFirstCheckpointThatWasNeverMadeIsNotAwaitedFromADeadNode`.

**Cost.** One more checkpoint is read for each span.

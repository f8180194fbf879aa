# Every node followed a checkpoint of a lost history

**Found by.** An independent tester (a model): `operator/old_checkpoint_after_restore`, `operator/restore_stray_checkpoint`.

**How it showed.** After a restore, one old disk stopped all reports until the tick number reached its checkpoint, which then
became every node's state.

**Cause.** Heartbeats named a checkpoint by its tick alone, and the highest won.

**Fix.** They name its cut's hash and epoch too. Each node judges every claim by its own chain: one that is ahead of the top or
contradicted does not count, and one is loaded only when the chain bears it out.

**Tests.** `ColdStart.ACheckpointOfAnotherHistoryIsNotUsed`.

**Cost.** None that was measured. A start waits for the cuts since the checkpoint, which it needed anyway.

**Considered.** Letting each node vouch only for its own checkpoint once ticks settle. A voter on an empty disk then cannot learn
which cuts it needs in order to vote, and with two electors nothing would settle.

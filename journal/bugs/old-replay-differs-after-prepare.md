# Not mendable: 0.3.0's replay says that prepared ticks differ

**Found by** an independent tester (a model): `old_replay_differs_after_prepare`.

**How it showed.** After `wam prepare-upgrade`, 0.3.0's replay of its part of an archive exits with 1 for a tick or two. The reports that it prints equal the feed.

**Cause.** Those ticks are stored as the old program's JSON has them, which lacks the track ends, and 0.3.0 compares whole ticks.

**State.** The comparison is in the released program, which also has no other way to give those ticks. The guide says so. The copies from before the upgrade replay with 0.

# A restored history was synced on no disk

**Found by** an independent tester (a model): `restored_history_is_never_synced`.

**How it showed.** An archive was copied to each node, and the restored cluster gave the all-clear. All lost power 8 s after the copy, and the old history was then empty files.

**Cause.** `cp` does not sync, and a node synced only its newest files. The audit read the rest from memory.

**Fix.** A node that starts on a copy syncs every file of it first.

**Cost.** That start waits for the copy to reach the disk. A copy is known by its archive's label or by the birth of its folder, so one of a data folder on a file system with no birth times is not synced.

**Test.** `Copies.test_a_node_syncs_the_copy_that_it_starts_on`.

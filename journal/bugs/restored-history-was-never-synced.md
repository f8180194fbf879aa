# A restored history was synced on no disk

**Found by** an independent tester (a model): `restored_history_is_never_synced`, and then `moved_folders_are_never_synced`.

**How it showed.** An archive was copied to each node, and the restored cluster gave the all-clear. All lost power 8 s after the copy, and the old history was then empty files.

**Cause.** `cp` does not sync, and a node synced only its newest files. The audit read the rest from memory.

**Fix.** At every start a node syncs each file and folder whose inode changed within 10 minutes of the latest such change. The kernel has written older ones back.

**Cost.** A start waits for a copy to reach the disk, and otherwise makes a few dozen more syncs. After `chown -R` it syncs every file: 22 s for 2,000, if a sync takes 10 ms.

**Tried.** Syncing only a folder that was known to be a copy. That missed one whose `origin` was deleted, as the guide has it for a move, and one that was put back into its own emptied folder: a loss of power then emptied every file of reports, and with 9 minutes of history the oldest acknowledged receptions too. `syncfs` would wait for all else on that disk.

At first two links that led back into the folder made the start hang, as an independent tester (a model) found. Each inode is now visited once.

**Tests.** `Copies` in `tests/receivers/test_snapshots.py`, and `RecentFiles.LinksThatLeadBackAreFollowedOnce`.

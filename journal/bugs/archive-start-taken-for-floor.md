# A node took its archive's start for the cluster's floor

**Found by** an independent tester (a model): `operator/restore_folder_and_archive`.

**How it showed.** After a restore, n1 had its old folder and the others a shorter archive. They never fetched the older history. When n1 was
wiped on the all-clear, 51,764 of 109,907 acknowledged receptions were gone, and export exited with 0.

**Cause.** A node audited only above its own floors, which were the archive's first tick, and those also counted as its proposal for retention.

**Fix.** A node whose floors are above the cuts' vouches for nothing, so there is no all-clear and no retirement. It lowers them to the oldest
that any member holds, and fetches its share. Its own floors are no proposal.

**Test.** `Floors.NodesThatBeginOnAnArchiveFetch...`.

**Cost.** After such a restore the all-clear waits for the copying.

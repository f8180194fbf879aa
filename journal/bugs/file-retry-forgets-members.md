# A file's retry forgot the members, and then claimed to work

**Found by** an independent tester (a model): `clients/file_retry_forgets_members`.

**How it showed.** After all three nodes had been replaced, a disk that was full for 2 s stopped the file for good. The log said "works again", and the feed exited with 0.

**Cause.** Each retry started from the cluster file. An output counted as mended once its thread had lived for 20 s.

**Fix.** The subscriptions of a process share the members that they hear of. A file is mended only once a publication has been written.

**Test.** `test_a_file_that_failed_is_mended_only_by_reports` in `tests/receivers/test_feeds.py`, and the end of `Membership.AStationFindsTheClusterWhenNoNodeOfItsFileIsLeft`.

**Cost.** None.

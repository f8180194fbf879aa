# An old node's keys still voted after a restore

**Found by** an independent tester (a model): `restore_keeps_unrecorded_node_keys`.

**How it showed.** A node's keys were renewed after the admin folder's backup. After a restore from that backup, the old machine voted and published.

**Cause.** Only the serial numbers on record were revoked.

**Fix.** A restore also revokes by name whatever was issued to a node before it.

**What failed.** After a restore under a fast clock, the nodes of the next were shut out too (`restore_does_not_leap_after_a_fast_clock`). A restore now replaces its nodes' earlier revocations by name
(`EditedCluster.ARestoreUnderAFastClock…`).

**Cost.** After a restore under a fast clock, keys from `wam issue node` are refused until that time has come.

**Test.** `EditedCluster.ARestoreShutsOutNodesKeysOfWhichTheAdminFolderHasNoRecord`.

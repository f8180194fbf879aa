# An old node's keys still voted after a restore

**Found by** an independent tester (a model): `restore_keeps_unrecorded_node_keys`.

**How it showed.** A node's keys were renewed after the admin folder's backup. After a restore from that backup, the old machine voted and published.

**Cause.** Only the serial numbers on record were revoked.

**Fix.** A restore also revokes by name whatever was issued to a node before it.

**Cost.** After a restore under a fast clock, a node's keys that are issued before that time are refused.

**Test.** `EditedCluster.ARestoreShutsOutNodesKeysOfWhichTheAdminFolderHasNoRecord`.

# A node that was off kept keys of which the authority had no record

**Found by** an independent tester (a model): `operator/unrecorded_node_keys`.

**How it showed.** After `revoke` and `replace-node` from a restored copy of the authority, the old machine started and voted.

**Cause.** Nodes alone were revoked by serial number only, which was asked of the node itself.

**Fix.** A node is revoked by name and time, as every other holder is.

**Test.** `Keys.ARevokedNodeIsShutOutThoughItsKeysAreOnNoRecord`.

**Cost.** None. **Still open:** etcd's own list can only name serial numbers, so such keys still pass the handshake on etcd's ports (`KnownBug.UnrecordedNodeKeysStillOpenEtcdsPorts`).

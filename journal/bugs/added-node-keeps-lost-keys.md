# A node of a lost history joined again with its old keys

**Found by** an independent tester (a model): `restore_keeps_an_added_nodes_keys`.

**How it showed.** n4 was added after the backups of the data and the admin folder. After a restore it was added again, and the old machine joined.

**Cause.** Nothing that the restore had knew of n4, and its id was given out a second time.

**Fix.** After any break in history, `wam add-node` revokes all earlier keys of that name. A node's keys are also shut out if their id belongs to another name. **Cost.** None.

**Test.** `Adding.AfterARestoreLetsInNoKeysOfTheLostHistory`.

# `wam restore` went ahead beside running nodes

**Found by** an independent tester (a model): `operator/restore_beside_running_nodes`, and the restore of
`operator/status_with_revoked_keys`.

**How it showed.** It exited with 0, and an old node then voted in the restored cluster.

**Cause.** It asked only the cluster file's addresses, and took a refusal of its keys for silence.

**Fix.** It asks the copy's addresses too, and a node that shows its certificate counts as running.

**Test.** `Restore.IsRefusedBesideNodesThatOnlyTheCopyKnowsOf`, `Restore.IsRefusedBesideNodesThatRefuseOurKeys`.

**Cost.** None.

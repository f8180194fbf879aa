# An abandoned `wam restore` cut the admin folder off, and blinded the next

**Found by** an independent tester (a model): `restore_again_beside_running`.

**How it showed.** The old nodes came back after `wam restore` had run. `wam status` called them not serving, and no change could be made. A second restore went ahead beside them.

**Cause.** The restore revokes the old nodes' keys in the cluster file, and overwrote it. The search for running nodes then refused their certificates.

**Fix.** The search takes any certificate of the authority. The file from before is kept, the command names it, and putting it back calls the restore off.

**Test.** `Restore.ThatIsAbandonedLeavesAWayBackAndIsNotRepeatedBesideTheOldNodes`.

**Cost.** None.

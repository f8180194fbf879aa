# A second restore named the wrong way back

**Found by** an independent tester (a model).

**How it showed.** `wam restore` was run twice. With the `cluster-before` file that it named, status said NOT SERVING of the old nodes, which were serving.

**Cause.** Each run saves the cluster file as it finds it, and the first run had revoked the old nodes' keys.

**Fix.** A run names the earlier run's file, unless the copy or `wam status` shows that the restored nodes have started. They may have started unseen, so it then names the file for those too.

**Test.** `Restore.ThatIsRepeatedNamesTheWayBackToTheLastNodesThatRan`.

**Cost.** One more small file, `way-back`, in the admin folder.

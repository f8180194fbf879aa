# A second restore names the wrong way back (open)

**Found by** an independent tester (a model).

**How it showed.** `wam restore` was run twice. With the `cluster-before` file that it named, status said NOT SERVING of the old nodes, which were serving.

**Cause.** Each run saves the cluster file as it finds it, and the first run had revoked the old nodes' keys.

**Not fixed.** No fix has been tried. The command cannot always tell whether the first run's nodes ever started, and so which are the old ones. The guide says which file to take.

**Test.** `KnownBugOfRestore.ASecondRestoreNamesAWayBackThatRevokesTheOldNodes`.

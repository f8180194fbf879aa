# A feed that asked for report 1 before a new founding failed

**Found by** an independent tester (a model).

**How it showed.** `wam feed --from-seq 1` connected to nodes on empty disks before they had begun history again, and exited with 2.

**Cause.** It took the first `seq` from the lineage in the welcome, which was still empty.

**Fix.** If such a node then lacks report 1, the feed calls it again, and so gets the lineage.

**Test.** `Publishers.ReportOneIsFoundThoughTheWelcomesCameBeforeTheFounding`.

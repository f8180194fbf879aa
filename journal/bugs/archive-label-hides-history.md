# History that a node fetched from before its archive was not read

**Found by** an independent tester (a model): `archive_label_hides_history`.

**How it showed.** After a restore from a folder and a shorter archive, all nodes held history from tick 1. Replay, explain and a new archive began at the old archive's first tick, and exited with 0.

**Cause.** The archive's label stays in the folder, and readers took its first tick for the floor even after the node had lowered its own.

**Fix.** The label sets the floors only of an archive.

**Test.** `Restore.WhatANodeFetchesFromBeforeItsArchiveIsRead`.

**Cost.** None.

# Expired history came back as lost

**Found by** an independent tester (a model): `storage/floors_taken_back`, `storage/floors_taken_back_after_restore`, `operator/floors_forgotten`.

**How it showed.** After a longer retention or a restore, the nodes were wiped in turn on the all-clear. The floors then fell to tick 1,
status named 4,095 lost cuts, and export, replay, archive and explain exited with 2.

**Cause.** Floors that no member accounts for are taken for a proposer's mistake. A refilled node accounted only for those that the
present retention allows, so the true ones went with the last disk that had deleted something.

**Fix.** Each node notes in its audit log the floors of the cuts that others have reached, and accounts for those too. It deletes nothing
by them. It gives no all-clear until they are on its disk.

**Tests.** `Floors.OutliveEveryDisk...`, `Floors.OfAnArchiveOutlive...`.

**Tried and failed.** Noting them on one member's word made a wrong floor last for good, which `Upkeep.NoOneNodesWordDeletesHistory` caught.
It takes two members, or one if the node holds nothing older.

**Cost.** The file `audit` has three more fields. Older ones are still read.

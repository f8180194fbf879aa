# ASTERIX's plane moved by 90 km

**Found by** an independent tester (a model): `new_centre_shifts_the_plane`, `restore_shifts_the_plane`.

**How it showed.** A network had gained two stations. A centre that was made from `wam network save`, or a cluster that was restored from before the edit, had another reference point.

**Cause.** The point was kept in the settings alone. A description that travelled without them gave a new one, from its own stations.

**Fix.** Every copy of a description that `wam` writes for a cluster has `reference.csv`, and a cluster that is founded from it takes that point. A restore keeps the copy's.
Status names two centres whose points differ, as those of 0.5.0 may.

**Cost.** None. **Not taken:** a field in `Network`. That is stored in five formats, and its digest is in every folder's `revision.txt`.

**What failed.** The admin folder first got the wrong point, since only the node fixed it at the first edit. The edit itself does now.

**Tests.** `EditedCluster.KeepsItsReferencePointThroughARestore` and `GivesItsReferencePointToACentre…`.

# Revocations were lost with the data folders

**Found by** a reading of the code. The manual stated it as a limit.

**How it showed.** After folders were put back by hand, or a cluster was founded anew, a revoked client was let in until the next command that changed a setting.

**Cause.** The only copy on a node's machine was in the settings, inside the data folder.

**Fix.** A node keeps every revocation that it has known in `revocations-seen`, in its bundle, and refuses those clients whatever the settings say. Those of its cluster file count too.

**Test.** `Security.ARevocationOutlastsTheDataFolders`, which failed before.

**Not covered.** Nodes are barred only by the settings, since a history that is put back needs the nodes that it had; `wam restore` revokes them all. If the bundles are put back too, or are read-only, no input to the node tells it from
a cluster that never revoked anything.

# Repair wrote into files that had been deleted

**Found by** an independent tester (a model): `recovery/deleted_files_never_mended`.

**How it showed.** Files deleted under a running node were counted as mended, under the all-clear. In one run all 35,066
receptions were then lost.

**Cause.** The file's writer stayed open, and a sync of an unlinked file succeeds.

**Fix.** A sync fails if the file's name is gone, and the next write starts a new file. Reading the audit log lists the
folders again, so the loss is noticed.

**Test.** `FailingDisk.NothingCountsAsSavedInAFileThatWasDeleted`.

**Cost.** An open and a close with each sync.

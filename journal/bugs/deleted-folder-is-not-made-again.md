# A folder that is deleted under a running node is not made again (open)

**Found by** an independent tester (a model): `emptied_folder_never_recovers`.

**Recipe.** Delete `reports`, `blocks`, `cuts` or `checkpoints` from a running node's data, folder and all. The node logs that it cannot open its files, and status gives no all-clear until it is restarted. Without `cuts` it does not vote. Nothing is lost.

**Cause.** The folders are made only when the recording is opened.

**Not taken.** Making them whenever a file is begun. A disk that has been unmounted looks the same, and the node would then write under its mount point with no lock and no memory of its promises. A fix must first check that the data folder is still the one that was locked.

**Test.** `KnownBug.AFolderThatIsDeletedUnderARunningNodeIsNotMadeAgain`.

# One run as root disarmed the timer's check of its disk

**Found by** an independent tester (a model): `root_run_disarms_the_mount_check`.

**How it showed.** With the backup disk unmounted, the timer wrote under the mount point and exited with 0.

**Cause.** Root owned `archive-disks`, and the failure to add to it was ignored.

**Fix.** Root gives the file to the folder's owner, who also takes over one that is not writable. If a disk still cannot be noted, the run says so.

**Cost.** None.

**Test.** `ArchiveDisk.IsNotedThoughTheTableCannotBeWritten`.

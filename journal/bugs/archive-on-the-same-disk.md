# An archive on the recording's own disk drew no warning

**Found by** an independent tester (a model), with `archive_on_the_same_disk_unwarned.py`.

**How it showed.** The node's folder was a bind mount from a data disk, and `--out` lay on that disk.

**Cause.** Mount points were compared.

**Fix.** Devices are compared. Two partitions, or two Btrfs subvolumes, still count as two disks. It has no cost.

**Test.** `ArchiveDisk.TheRecordingsOwnIsKnownThroughABindMount`.

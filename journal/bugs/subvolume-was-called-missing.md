# A mounted btrfs subvolume was called missing

**Found by** an independent tester (a model): `btrfs_subvolume_is_called_missing`. No release had it.

**How it showed.** With `@` mounted at `/` and `@/var` at `/var`, `wam archive` exited with 2, and an agent spooled in its refuge.

**Cause.** That mount shows just what it covers, so it is [no disk](sandbox-hid-a-missing-disk.md). Only a line of fstab whose source was spelt like its mount point was let off.

**Fix.** A line of fstab is also met by the very mount that it asks for: the subvolume of that name or id, or the folder to which its source leads. To count every subvolume as a disk would note one that a sandbox has bound, and miss it outside the sandbox.

A line with neither `subvol=` nor `subvolid=` asks for the default one, so any whole subvolume of the device that it names will do. That needs the device's node, which a sandbox without devices lacks. Both were tried only on made-up tables.

**Tests.** `Mounts.ASubvolumeThatIsMountedWhereItLiesIsNotMissed` and `FstabMayBindAFolderOntoItselfThroughALink`.

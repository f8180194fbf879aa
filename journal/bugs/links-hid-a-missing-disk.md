# A symbolic link hid that a disk was missing

**Found by** an independent tester (a model): `linked_spool_skips_the_refuge` and `fstab_through_a_link_is_missed`.

**How it showed.** A spool was a link to a disk that was not mounted. The agent kept to memory, and lost all 3,000 receptions when it stopped.
Where fstab named a backup's mount point through a link, `wam archive` wrote under the empty mount point.

**Cause.** `weakly_canonical` does not follow a link that dangles, which is what a missing disk leaves. The names in fstab were not resolved at all.

**Fix.** One walk follows both, a name at a time, and a disk counts if the walk passes its mount point. So a disk that only holds a link is noted and missed too.
libmount's `mnt_resolve_path` was not used, since it is `realpath`, which fails on a dangling link. A mount point is never asked whether it is a link, so another line's dead server holds nothing up.

**Cost.** An `lstat` for each name in fstab, every 2 s.

**Tests.** `Mounts.ALinkThatDanglesLeadsToTheMissingDisk`, `FstabMayNameAMountPointThroughALink` and `TheDiskThatHoldsALinkIsMissedToo`.

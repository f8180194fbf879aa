# A spool's disk that was mounted late lost its backlog

**Found by.** An independent tester (a model).

**How it showed.** An agent started 3 s before its spool's disk was mounted. All 35,400 unacknowledged receptions on it were gone,
with `lost=0`.

**Cause.** The spool listed the empty folder once and numbered its files from 1. It then replaced and removed the backlog's files
of those numbers.

**First fix.** Numbers start at the wall clock's microseconds, or after the highest in the folder, so two folders share no name. The
folder is listed every 2 s, and if it has an unknown file its lock is taken anew and its files are sent.
That stalled writes for 400 ms with 50,000 files (an independent tester's `kill_with_a_long_backlog`), so a spool of over 1,000 files is not listed again until it has shrunk.

That left what was spooled before the mount under it, to be counted as lost.

**Fix.** The spool holds its folder open, and in each round asks whether the name still means that folder, which is two `stat` calls and no listing.
If not, it takes the new one, and copies its own files there through the old descriptor, eight in a round. An original goes once its copy is synced.
A folder that is removed or renamed is the same case, so its own rule went, and so did the repeated listing and its limit.

**Tests.** The four of `SpoolingOnDisk`. They rename real folders, since the simulated disk has no mounts, and replace `KnownBug.ALateMountHidesWhatWasSpooledBeforeIt`
and `Spooling.ABacklogOnADiskThatIsMountedLateIsSent`.

**An agent that stopped before the mount** left its files where no later agent could see or count them. An empty folder cannot say that a disk belongs there, so that is now noted outside it,
in a *refuge*, before any reception is written. While a noted disk is absent the refuge is the spool, and every agent on its own disk empties it.

| option | verdict |
|---|---|
| Refuse to start. | Not built. A dead disk would take a working station off the air. |
| Keep to memory while a disk that fstab plans is absent. | The second fix. It missed disks that are mounted by hand, and an agent that stopped lost up to 8 MB. |
| Note the disk outside the spool, and keep to memory. | Begun. It only turned hidden receptions into counted losses, and made a running agent worse off than under the mount. |
| Give the spool's folder an id, and note that. | Not built. A replaced disk or a deleted spool would look absent for ever. A mount point outlasts both. |
| **Note the mount point, and spool beside the note meanwhile.** | Taken. I had rejected "write somewhere else" for want of a place, but the note needs one anyway. |

fstab is still read, by the same call, since it alone knows of a disk that no agent has seen. Files move only out of the refuge: with moves both ways, a slow sync could delete an original that had become a copy.

**Tests.** `SpoolingWithARefuge`, where the former `KnownBug` now gets every reception. `SpoolingBeforeAPlannedMount` covers a refuge that cannot be written.

**What no agent can know** is that a disk will come which no table names and none has seen. It need not know. While the spool is on the refuge's disk, each file has a hard link in the refuge, and an agent that finds its spool covered sends those
(`SpoolingWithARefuge.ADiskThatNothingForetoldHidesNothing`). The packaged unit [needs another way](sandbox-has-no-spool-links.md).
Spooling in the refuge outright would have moved every default spool. The cost is one link, one unlink and one more sync of a folder for each file.
Later agents still warn, since files of an earlier release, or of a spool on a third disk, have no links.

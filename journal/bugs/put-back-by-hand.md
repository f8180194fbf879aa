# Partly open: `seq` was used again when every folder was put back by hand

**Found by** a reading of the code.

**How it showed.** All nodes started on older copies of their folders, or on an archive, without `wam restore`. The numbers after the copy's end named new reports.

**Cause.** A copy of a stopped node's folder has the bytes of the folder itself, so this looked like an ordinary start.

**Fix.** A folder records when the file system made it, which copying cannot set. An archive is known by its label. If [two founders](a-stale-own-folder-vouched-for-copies.md) of an epoch
are not on their own folders, history is marked as restored and `seq` leaps.

**Test.** `PutBack.CopiesMakeSeqLeapOnce`, `PutBack.OneCopyAtEachStartIsNoBreak`; `Restore.AnArchivePutBackByHandMakesAWholeClusterAndStatusNamesTheBreak`, which
required an unbroken count and now requires one leap.

**Cost.** Moving all folders at once to other file systems is a break too, unless the operator deletes `origin` in them.

**Not mendable** for a snapshot of each disk. Take two runs: in one the cluster stops at time *a* and starts at *b*. In the other it also runs between them, and
the disks are then set back to *a*. At *b* every node reads the same bytes and clocks in both, so it gives the same next `seq`. The first run requires the next number, and the second forbids it.
Only a leap at every cold start would be safe, and that would make a break of every loss of power. A consumer's word cannot decide it either: it may be absent, and
must not be able to break the others' feed. Files that are written over the old ones, and copies from before 0.4.0, are the same case.
`KnownBug.SnapshotsOfEveryDiskThatArePutBackUseSeqAgain`.

# A spool's disk that was mounted late lost its backlog

**Found by.** An independent tester (a model).

**How it showed.** An agent started 3 s before its spool's disk was mounted. All 35,400 unacknowledged receptions on it were gone,
with `lost=0`.

**Cause.** The spool listed the empty folder once and numbered its files from 1. It then replaced and removed the backlog's files
of those numbers.

**Fix.** Numbers start at the wall clock's microseconds, or after the highest in the folder, so two folders share no name. The
folder is listed every 2 s, and if it has an unknown file its lock is taken anew and its files are sent.
That stalled writes for 400 ms with 50,000 files (an independent tester's `kill_with_a_long_backlog`), so a spool of over 1,000 files is not listed again until it has shrunk.

**Tests.** `Spooling.ALongBacklogIsNotListedAgainAndAgain`, `Spooling.ABacklogOnADiskThatIsMountedLateIsSent`, `Spooling.AFileThatCannotBeRemovedIsSentOnce`,
`KnownBug.ALateMountHidesWhatWasSpooledBeforeIt`.

**Still open.** What was spooled before the mount lies under it. Whatever of that the sender no longer has in memory is not sent,
and is counted as lost if the agent comes to load it. The files are whole, and an agent that starts without the disk sends them.
To reach them the spool would have to keep the old folder open, which `FileSystem` cannot do; that was not tried.

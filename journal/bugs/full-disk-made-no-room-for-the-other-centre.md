# A disk that one centre's backlog had filled made no room for the other's

**Found by** an independent tester (a model): `dead_centre_takes_every_inode` and `stop_on_a_disk_full_of_the_other_centres`.

**How it showed.** With no inodes left, a restart lost all 30,000 receptions of the second centre's outage. With no bytes left, a stop lost up to 4,237. Each time 17 or 18 files stayed that this centre had saved.

**Cause.** Whether to make room was guessed from two stand-ins: the disk's free bytes, and a segment's age of 5 s. The second also let a kill lose 5 s.

**Fix.** The disk is full if it says so when it refuses a write, which covers quotas too. Room is made at once whenever nothing is being saved: at a stop, or 1.5 s into an outage of both centres.

Making room at every refusal would be simpler. But a disk that is full for a moment would then cost a dead centre its oldest files, where memory now bridges three minutes.

**Cost.** None but the dead centre's oldest files, as the manual says.

**Tests.** `SpoolFaults.ADeadCentreThatTakesEveryInode…`, `AStopMakesRoom…` and `AKillLosesNoMore…`.

# Open: a voter that restarts while no disk takes reports does not publish

**Found by.** An independent tester (a model): `restarts_of_full_voters`.

**How it showed.** With the disks of all three voters of five nodes full, a restarted voter stayed `catching up`. The next voter's restart gave 7 s of silence.
Status withheld the all-clear, nothing was lost, and all mended once there was room.

**Cause.** No checkpoint may pass [a report that is on no disk](reports-dropped-on-full-disks.md). So the new publisher starts at an old one, and the others keep their results for only 16 s.
They compute them again only once all publishers are stuck.

**State.** Not fixed, and no fix was built. Keeping the results would take about 1 GB in 10 minutes at the peak. Starting from a checkpoint that is not yet announced would leave
the reports before it in no memory once every voter had restarted, which trades a silence for a loss.

**Test.** `KnownBug.AVoterThatRestartsWhileNoDiskTakesReportsDoesNotPublish`.

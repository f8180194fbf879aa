# Stalled reads were taken for lost blocks

**Found by.** An independent tester (a model): `storage/stalled_read_skips_ticks`.

**How it showed.** After a crash, a 12 s stall of reads made every node skip 41 published ticks, and 375 reports changed under
their `seq`.

**Cause.** A store said nothing whether it lacked a block, was busy or could not read, and 10 s of that counted as "on no disk".
Each repeated request also queued another read.

**Fix.** A store that has looked and has no copy answers `BlockAbsent`. A tick is given up only while every member has said so
within 3 s. Requests for a block that is being read share that read.

**Tests.** `ColdStart.ReadsThatStallSkipNoTick`, the simulation's `stalled-reads-after-a-crash`, and
`PlantedBug.take_silence_for_absence`.

**Cost.** One member whose reads keep failing now holds reports up, if no other has the block, until it is mended or removed.

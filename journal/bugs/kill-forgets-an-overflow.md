# A kill forgets what a full spool has just dropped

**Open.** 0.5.0 has it too.

**Found by** an independent tester (a model): `kill_forgets_what_a_full_spool_dropped`.

**How it shows.** An agent was killed 2 s after its full spool had deleted 34,000 receptions. No log or count told of them.

**Cause,** by reading. The count is kept only in memory, and is logged every 10 s.

**Test.** `KnownBug.AKillForgetsWhatAFullSpoolDropped`.

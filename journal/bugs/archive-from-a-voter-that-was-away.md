# A new archive from a voter that had been away began late, and exited with 0

**Found by** an independent tester (a model).

**How it showed.** A voter of 0.3.0 was down for 50 s. After an upgrade, and once that time was the oldest that was kept, a new archive from its folder
began at tick 5600, and one from either other folder at 4480 (2 of 2). The 28 s of receptions between were within the retention, and no later run added them.

**Cause.** Any checkpoint in the oldest span passed for the start of history. That voter had missed the span's first, which 0.3.0 does not repair.

**Fix.** The checkpoint must be no later than the first that a running voter saves in that span. A later one counts only if most voters' folders are named and
have no earlier, since a floor rises only when most voters have an expired checkpoint above it. Otherwise the run fails, and says what to do.

**Test.** `Archives.OneBeginsAtALateCheckpointOnlyIfMostVotersHaveNoEarlier`.

**Cost.** A first run on one folder fails while the oldest span is one whose first checkpoint that voter missed. Retention moves on every 102 s.

**Limits.** A voter that restarts may save an extra checkpoint, up to 12 s before the regular one. An archive from another folder begins at the regular one.

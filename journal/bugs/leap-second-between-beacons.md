# A leap second between two transmissions of slow beacons dated reports a second early

**Found by** a reading of the code.

**How it showed.** With a beacon every 1.5 s and all clocks stepping back by 1 s, every station stayed in use a second off, until its remembered
hand-over lapsed after a minute.

**Cause.** Only a beacon stamp that went backwards told a common step from a backlog, and here none did.

**Fix.** Three batches in a row that are behind the newest stamp, all by the same lead, show a step. A backlog keeps its order.

**Test.** `UtcTie.ALeapSecondBetweenTwoTransmissionsOfSlowBeaconsIsNoBacklog`.

**Cost.** None on one seed each of `late-links`, `clock-faults` and `free-running`.

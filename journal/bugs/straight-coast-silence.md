# An aircraft over a straight coast took sound stations out of use

**Found by.** An independent tester (a model): `engine/straight_coast_silence`.

**Cause.** Its sampled replies had a wrong minimum, or two that fitted. Fault isolation then left stations out until one place
remained, and blamed them.

**Fix.** The solver tries the other root, and a reply that two places fit says nothing about any station.

**Tests.** `FaultIsolation.BlamesNoStationOfAStraightLineForAMirrorImage`.

**Cost.** None. The airliner of the script gets 230 of 230 reports in all eight runs.

**Tried.** The other root alone left one run of eight with 45 s of silence.

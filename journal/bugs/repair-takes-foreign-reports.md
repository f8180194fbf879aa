# Repair filled a gap with another history's reports

**Found by** the simulation, seed 9440551, on a build with another pace of backlog.

**How it showed.** An upgrade on full disks left three ticks with no stored reports. A node then returned on a lost history's disk. Another node's disk ended with a publication for one of those ticks that had another time.

**Cause,** from a reading of the code. Repair stored whatever a node gave it for a missing tick.

**Fix.** It takes no publication that its own cut contradicts. **Cost.** One read of cuts for each supply of reports.

**What remains.** A node that lacks the cut too cannot check. The seed takes another course on this build, so the fix was not tried on it.

**Test.** `Absence.IsNotFilledWithAnotherHistorysReports`.

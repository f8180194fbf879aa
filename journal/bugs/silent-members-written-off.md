# Silent members were written off, with the only copies

**Found by** an independent tester (a model): `storage/leavers_written_off`, `storage/migration_pause_loses_reports`.

**How it showed.** Three nodes that were being retired crashed for 95 s, were removed, and took the only copies of 2,117 blocks with them.
In a move to new nodes, a pause of 3 s of the old ones lost the stored reports of 2,687 ticks. Both ended with the all-clear.

**Cause.** Repair called data lost without asking a leaver that had been down for 60 s or, for reports, any non-voter that had been silent
for 300 ms. What is lost does not hold up a retirement. Lost reports were only a counter.

**Fix.** Data is lost only when every member has answered that it lacks it, and an answer says whether a read failed. Until then status
names whom repair waits for, and retirements wait. Reports are not called lost past the newest checkpoint. Reports that no node has are
a problem in status, except for the ticks that a stop for an upgrade skips.

**Tests.** `Absence.LeaversThatAreDownForLong...`, `FormerVotersThatPause...`, `WhatItsOnlyHolderCannotRead...`, `ReportsThatNoNodeHas...`.

**Cost.** While something is on no live node, a dead machine cannot be retired until its node has been started on an empty folder, or
replaced. That is the operator's word that the disk is gone (`Absence.LeaversWhoseDisksAreLost...`).

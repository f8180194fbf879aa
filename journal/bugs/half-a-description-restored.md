# A restore put half a network description in force

**Found by** an independent tester (a model): `full_admin_disk_restores_half_a_network`.

**How it showed.** After `wam network apply` had failed on a full admin disk, a restore gave 106 of 152 stations.

**Cause.** The kept copy was overwritten in place, and its digest was never checked.

**Fix.** It is written beside the last with its lineage and maintenance, and then renamed. One that does not match its digest is refused, and mended when it is next seen in force.

**Cost.** If that write fails and nothing repeats it, a restore has the edit before.

**Test.** `RevisionsAcrossABreak.AWriteThatIsCutOffLeavesTheLastOneWhole`, `RevisionsAcrossABreak.ADamagedOneIsRefusedUntilItIsSeenInForceAgain`.

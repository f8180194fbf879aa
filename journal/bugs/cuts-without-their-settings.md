# One disk of a lost history replaced the running one

**Found by** the simulation: seed 5302264 on d38cd0ab.

**How it showed.** A node without a vote started on a disk of another history, whose epoch was higher. The running voters gave up all that they had settled, and went on from that disk's second tick.

**Cause.** Settings are saved after the cut that carries them, and the disk had stopped in between. So the node believed that it had no history, and took the cluster's settings. It then sent its own top cut
under the cluster's branch, which is all that the others checked.

**Fix.** A node whose last cut is of a later epoch than its settings takes them from its cuts, and is then outvoted as usual. And a cut without settings becomes the top only if it is of no later epoch than the receiver's settings.
The second alone kept the history, but left that node catching up for good. So it still is if the disk has the settings in no cut or checkpoint, until the folder is emptied.

**Test.** `PutBack.ALostHistorysCutsWithoutItsSettingsReplaceNothing`.

**A voter's disk with only a lost history's promise** of a higher epoch makes the cluster start a new one, which held reports up for 1.8 to 2.4 s.
etcd's leader pledged first, which stopped the cuts, and the other two then waited 1.2 s to be sure of that. A founder now pledges at once if a pledge has left fewer than two members.
That changes only when a pledge is given, and no rule. The wait is 0.5 to 0.7 s (`PutBack.AVotersDiskWithOnlyALostHistorysPromiseHoldsNoReportUp`).

A drill once showed 1.8 s of silence after one voter's disk was wiped. It has not been reproduced, and may have had another cause.

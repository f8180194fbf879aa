# One disk of a lost history replaced the running one

**Found by** the simulation: seed 5302264 on d38cd0ab.

**How it showed.** A node without a vote started on a disk of another history, whose epoch was higher. The running voters gave up all that they had settled, and went on from that disk's second tick.

**Cause.** Settings are saved after the cut that carries them, and the disk had stopped in between. So the node believed that it had no history, and took the cluster's settings. It then sent its own top cut
under the cluster's branch, which is all that the others checked.

**Fix.** A node whose last cut is of a later epoch than its settings takes them from its cuts, and is then outvoted as usual. And a cut without settings becomes the top only if it is of no later epoch than the receiver's settings.
The second alone kept the history, but left that node catching up for good. So it still is if the disk has the settings in no cut or checkpoint, until the folder is emptied.

**Test.** `PutBack.ALostHistorysCutsWithoutItsSettingsReplaceNothing`.

**Still open, with no loss.** A voter's disk that has only a lost history's promise of a higher epoch makes the cluster start a new one. That seems to be what held reports up for 1.6 s in
`simulate --fault lost-history --nodes 4 --seed 5500077` (`KnownBug.AVotersDiskWithOnlyALostHistorysPromiseHoldsReportsUp`).

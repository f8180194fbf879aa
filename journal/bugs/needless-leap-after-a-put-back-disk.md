# `seq` leapt after a loss of power, though nothing was lost (open)

**Found by** the simulation: seed 8831951.

**How it showed.** In its first 5 s, a cluster of 12 began to retire a voter, with most disks stalled. Then all lost power, and one voter's disk was spoilt. When it started again, `seq` leapt, and the feed went on with the next tick.
With the leap allowed, the run passes every other check, so no reception or report was lost and no number was used twice.

**Cause.** The founders took their folders for copies, and a start on copies always leaps. Two of the four did: the spoilt one and, it seems, the new voter, whose stalled disk had not yet noted the folder as its own. Directed cases with just those two did not show it: in the one that was read, the epoch was founded without the new voter. No fix has been tried, since a needless leap is the safe side of that doubt.

**Test.** `KnownBug.APowerLossWithADiskPutBackCanLeapThoughNothingWasLost`. It rests on the faults that one seed draws, and not on their course: with 0 to 12 idle stations, all 13 runs show it. A change to the catalogue of faults may give that seed other faults.

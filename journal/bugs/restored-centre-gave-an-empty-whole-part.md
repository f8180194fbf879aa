# A restored centre's part of a gap was empty, and called whole

**Found by** an independent tester (a model): `restored_centre_gives_an_empty_whole_part`.

**How it showed.** A centre was archived, restarted, and restored from that archive. Its part had none of the 249 reports that it had published in the gap, and was not named `.incomplete`.

**Cause.** A place on a branch that the restore had taken away was taken for the other centre's. The search by time then noticed only a break with a tick inside the gap.

**Fix.** A place says whose it is. With no place, any break in the lineage that overlaps the gap makes the part incomplete.

**Cost.** [A step of this machine's clock](a-clock-step-made-a-whole-part-incomplete.md) could then make a whole part incomplete.

**Tests.** `GapSpan.APlaceOnABranchThatASnapshotTookAwayIsNotWhole` and `ARestoreThatSpansItIsNotWholeThoughThereIsNoPlace`.

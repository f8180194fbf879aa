# Two histories with one epoch number mixed in export

**Found by** the simulation: seeds 1202629, 1207893 and 1209912 at commit 7de337b. Only the first was traced; the others have the same kind of fault, and fail where the first epoch ends.

**How it shows.** A node returned on the disk of a lost history, took the present one, and was refilled. Every block was on two disks, but export failed with "missing or damaged in every folder".

**Cause.** Both histories were founded in the same second by their clocks, so their first epochs have one number. The folder keeps the lost cuts, and commands that read folders tell cuts apart by tick and epoch alone.
A range that reaches the end of that epoch fails, since the hashes do not join. By reading, one that lies within it gives the lost ticks if their blocks are there.

The node itself took the lost cuts for the present ones, so a fix in the readers would have left it a copy short.

**Fix.** A node that takes another history moves the cut files of the lost epochs to `replaced/`, and repair brings the present ones. The three seeds pass.

Seed 3200660 then showed that a node without a vote never set a lost history's *reports* aside, since that waited for their next use. Upkeep now does it.
In seed 3205305 a node kept telling how far the lost history had published, so a lane that failed before that tick was never skipped (`PutBack.WhatALostHistoryPublishedStopsNoSkip`).
In seed 5034 a node put a lost disk's cuts under the settings of its cluster file. Only the simulation's files can outrank a disk's settings, and now none does.

Later, a change of timing showed a race. A node writes its chain again after a start, and such a write could come just after the lost cuts had been set aside. A write now names the lineage of its chain, and is dropped if that has been replaced.

**Tests.** `Lineage.CutsOfAReplacedHistoryAreNotWrittenAgain`, `PutBack.AFolderThatHeldAnotherHistoryOfTheSameEpochHoldsOnlyThePresent`, `PutBack.ANodeWithoutAVoteSetsALostHistorysReportsAsideToo`.

**Limit.** A folder that 0.4.0 has mixed stays so. Empty it, and let it be refilled.

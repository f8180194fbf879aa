# Open: two histories with one epoch number mix in export

**Found by** the simulation: seeds 1202629, 1207893 and 1209912 at commit 7de337b. Only the first was traced; the others have the same kind of fault, and fail where the first epoch ends.

**How it shows.** A node returned on the disk of a lost history, took the present one, and was refilled. Every block was on two disks, but export failed with "missing or damaged in every folder".

**Cause.** Both histories were founded in the same second by their clocks, so their first epochs have one number. The folder keeps the lost cuts, and commands that read folders tell cuts apart by tick and epoch alone.
A range that reaches the end of that epoch fails, since the hashes do not join. By reading, one that lies within it gives the lost ticks if their blocks are there.

**State.** No fix was tried. The readers would have to follow hashes back from the head, or the node set such cuts aside as it does reports. Leave that folder out, or empty it and let it be refilled.

**Test.** `KnownBug.AFolderThatHeldAnotherHistoryOfTheSameEpochCanFailAnExport`.

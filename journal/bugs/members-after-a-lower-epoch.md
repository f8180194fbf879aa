# Open: clients ignore changes of members after the epoch has gone down

**Found by** an independent tester (a model), by reading.

**How it showed.** Only in the simulation. After all disks were emptied and the clocks set an hour back, the new settings had a lower `since` than the lost ones.
Going back to 0.3.0 on its own folders does the same, as its epochs count from 1. An agent keeps its list in its spool until its cluster file changes, and a feed until it is restarted.

**Cause.** Both protocols say that of two lists the higher `since` counts, which keeps a cut-off node from naming retired ones. Empty disks know no earlier epoch, so only the clocks can rank the new one.

**State.** Not mended. A client could believe a lower list from a node that is saving or publishing, but that changes a rule of both released protocols.
Nothing is lost while one node that the client knows is still a member, and the agent's spool holds what it cannot send.

**Test.** `KnownBug.AFoundingBySlowClocksRanksItsMembersBelowTheLostOnes`.

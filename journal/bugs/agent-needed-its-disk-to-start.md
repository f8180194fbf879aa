# The agent did not start on a failed disk

**Found by** an independent tester (a model): `clients/agent_needs_its_disk_to_start`.

**How it showed.** With the spool read-only, a restarted agent exited at every start, and all that the station heard was lost although the link was up.

**Cause.** Making, locking and listing the folder threw, and ran on the agent's own thread, where a disk that hung would have stopped the start too.

**Fix.** The spool's thread does these, counts a failure, and tries again every 2 s. Without the lock, files are still read and sent. The start waits at most 2 s for the
disk. Only another agent on the same spool ends it. What only memory held at an exit is now counted as lost.

**Test.** `OnAnAilingDisk.AReadOnlySpoolGivesItsBacklogAndIsWrittenOnceItCanBe`, `.ItStartsWhileTheDiskHangs`, `.ASecondAgentIsRefusedAlsoIfThatShowsLate`; `Spooling.WhatOnlyMemoryHeldAtTheEndIsCounted`.

**Cost.** A mistyped `--spool` is an error in the log every 10 s, and no longer an exit.

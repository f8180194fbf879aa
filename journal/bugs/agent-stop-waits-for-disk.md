# An agent that was told to stop waited for ever for a hung disk

**Found by** a reading of the code.

**How it showed.** SIGTERM had no effect until the disk answered.

**Cause.** The last writes and syncs were awaited with no limit.

**Fix.** After 30 s the agent logs its counts and the cause, and exits with 2.

**Test.** `OnAnAilingDisk.FinishingGivesUpOnADiskThatHangsAndOnNoOther`.

**Cost.** What was neither acknowledged nor written by then is lost, as at a kill.

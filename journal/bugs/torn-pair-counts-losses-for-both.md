# A torn `for-two-centres` counts one centre's losses for both (open)

**Found by** an independent tester (a model), on real processes, with the file emptied by hand after a kill.

**Recipe.** Let a spool overflow for an absent centre. Kill the agent, empty `for-two-centres`, and start the agent with the one centre. Kill it again, and start it with both. The centre that lacked nothing logged `overflowed=194215`, and kept that count.
The counts are exact if the absent centre returns by SIGHUP, or if the file is whole. Only the count is wrong.

**Cause.** Since [an earlier fix](kill-forgot-an-absent-centres-losses.md), the absent centre's losses are then noted under no name. A centre that has lost nothing has no entry in that note. So at the next start neither centre has one, and each takes the nameless losses for its own. Before that fix both counted none, which was worse.

**Tried.** Nothing yet.

**Test.** `KnownBug.ATornNoteOfTwoCentresCountsTheLossesOfOneForBoth`.

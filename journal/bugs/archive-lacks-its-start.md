# A new archive exited with 0 and lacked the start of history

**Found by** an independent tester (a model), in two ways.

**How it showed.** A timer that first ran on a node which was being refilled copied 90,000 of 460,000 receptions, and never added the rest.
Where reports are kept for longer than receptions, a new archive left out the older reports, and a restore lost them.

**Cause.** A new archive began at the first checkpoint that the folders had, however far above the floors.

**Fix.** That checkpoint must lie in the span of the receptions' floor, or the run fails. Older reports are then added with their cuts, backwards, and a run that is interrupted is taken up by the next.

**Tests.** `Archives.OneIsNotBegunFromAFolderThatLacksTheStartOfHistory`, `Archives.ReportsThatOutliveTheirReceptionsAreCopiedAndRestored`.

**Cost.** Such an archive is larger. An archive that an earlier release began is not extended backwards, and `--from` still cannot reach before the oldest receptions.

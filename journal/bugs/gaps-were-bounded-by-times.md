# A gap's file was called whole, and was short after wrong clocks

**Found by** a reading of the code, after [two](fast-clocks-cut-a-gap-short.md) [finds](corrected-clocks-emptied-a-gaps-file.md) of an independent tester (a model).

**How it showed.** A centre's part lacked reports if a blind centre with fast clocks had dated either end of the gap, or if it had stopped between a fast boot and the fetch.

**Cause.** A gap was two times, by the clocks of whichever centre led the picture. Both centres' histories were searched by them.

**Fix.** A bookmark keeps the tick that each centre had reached, and the fetch begins there. It ends at the later of the gap's own time and the centre's present less the time that has passed on this machine.
Only a tick with reports ends it before the present, since time is never set back past a report. The stops in the lineage tighten the bound on a tick's true time. It never waits over 10 s for an end that lies in the future.

At first a place was trusted unless `seq` had leapt since. An independent tester (a model) put a centre back on a snapshot that nobody noticed, and its part lacked 369 of 433 reports (`camp_gaps`).
A place past the end of its branch now gives all since that end, and `.incomplete` (`GapSpan.APlaceThatASnapshotTookAway…`).

**Not taken.** A place for the end too: the second centre has seldom been heard when the first tick ends a gap. A place of any age: a line that was cut for a week would fetch that week for each gap.

A centre that had not been heard for a minute has no place. Its part began at the time of the last report shown, which was late if the stations' clocks were fast, or its own slow. The bookmark now has this machine's clock too, and the part begins at the earlier of two ticks:
the one found by time, and the one found by counting back from the centre's present, less its stops. A wrong date misleads the first. Only a step of this machine's clock across a reboot, or a stop that a wrong clock measured, misleads the second.

**Cost.** Bookmarks are of version 5, and each wanted part has a small file beside it. A part may begin up to a minute early. Under an empty sky the fetch reads on to the present.

**Tests.** Those of `GapUnderWrongClocks`, which all fail with the bounds by time put back, and `JoinedFile.AGapKeepsThePlaceOfEachCentreThroughARestart`.

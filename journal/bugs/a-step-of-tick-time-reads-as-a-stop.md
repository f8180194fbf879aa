# A file that catches up takes a forward step of tick time for a stop (open)

**Found by** a reading of the code, after [the same fault in a live file](nogo-told-twice-or-ahead.md).

**Recipe.** Stop a feed that has an `--asterix-file`. Put the nodes' clocks forward by a minute, and start the feed again. The file gets a NOGO for each second of that minute, as `wam replay` does. No report is lost or changed.

**Cause.** A live file measures a stop by its own steady clock. History has only the times of the ticks, and those are the same after a step as after a pause of all nodes.

**Not taken.** To tell only the stops at which a branch begins would drop the NOGO of a true pause, which begins none. It would not help a node that restarts with a fast clock either, which begins one.
A fix needs each tick to carry the time that has truly passed, and nothing measures that across a reboot.

**Test.** `KnownBug.AFileThatCatchesUpTakesAForwardStepOfTickTimeForAStop`.

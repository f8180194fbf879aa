# A kill forgot what a full spool had just dropped

**Found by** an independent tester (a model): `kill_forgets_what_a_full_spool_dropped`.

**How it shows.** An agent was killed 2 s after its full spool had deleted 34,000 receptions. No log or count told of them.

**Cause.** The count was kept only in memory, and was logged every 10 s. Nor could anything tell of receptions that only memory held: those that a full disk had refused, or that awaited a Radarcape's first status.

**Fix.** Before each deletion and after each round, the spool notes its losses as they would be after a kill. The next agent counts on from there, and an orderly stop clears them.
They are in the name of an empty file in the refuge, since a rename needs no room and cannot tear. Logging at each drop would have left the same hole, only shorter.

The name has a digest of the spool's path: without it, an independent tester (a model) saw the import of a capture take and clear a running agent's losses (`SpoolingWithARefuge.AnotherSpoolNeitherTakes…`).

**Cost.** Up to ten renames a second while a disk refuses writes. What was acknowledged in the last 100 ms before a kill may be counted as lost. Nothing is noted while no disk answers.

**Tests.** `Spooling.WhatAFullSpoolDroppedIsCountedThroughKillsUntilAStop`, `Spooling.WhatOnlyMemoryHeldAtAKillIsCounted`. `SpoolBySeed` used to read a killed agent's counts from its memory, and excused all that a full disk had refused. It now does neither.

# A few slow machines set the pace for all (open)

**Found by** [the run of the target](../the-target.md), seed 9803, where three machines of nine were starved. 54 reports were late, and the worst 5 s delivered 65.5%.

**Cause.** A tick needs two of the three copies of every unit. Slow nodes in different zones share some units, and evening out the load never parts them all.
In the simulation, three nodes of nine that take 50 ms more for each job keep about half of all traffic put off for as long as that lasts.

**Tried.** Moving units so that none has two copies on nodes that are 1.5 times as slow as the median. It changed nothing in the simulation, probably because slowness never shows there:
a node's handicap grows only while its results come late, and they are never late for a tick that waits for them. Real nodes also time their work, but it was not tried on those, and was not kept.

**To try.** Judge a node by how long each tick waited for it.

**Test.** `KnownBug.ThreeSlowNodesOfNineSetThePaceForAll`.

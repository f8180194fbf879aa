# A few slow machines set the pace for all (open)

**Found by** [the run of the target](../the-target.md), seed 9803, where three machines of nine were starved. 54 reports were late, and the worst 5 s delivered 65.5%.

**Cause.** A tick needs two of the three copies of every unit. Slow nodes in different zones share some units, and evening out the load never parts them all.
In the simulation, three nodes of nine that take 50 ms more for each job keep about half of all traffic put off for as long as that lasts.

**Fix.** A node's handicap grew only while its results came after their tick, which they never do for a tick that waits for them. It now also grows while they come 60 ms after the first copy, beyond the distance, and by time rather than by ticks.
A node that is a quarter slower than the median is a *laggard*, and no unit has two copies on laggards if the zones allow it.

**Test.** `Overload.ThreeSlowNodesOfNineSoonStopSettingThePace`. In six seeds, shedding ends 9 to 10 s after the nodes slow down, where it lasted for all of 30 s. On six real nodes it took about 10 s too, but [not if the slow ones are voters](starved-voters-set-the-pace.md).

**Cost.** Units leave a late node after about 1 s, where it took 2 s.

**What remains (open).** The same run of the target has three machines that were silent for 5.5 s when a voter was lost, at over three times their capacity (seed 9701). To see it, run `bench/separate_machines.py` as [that page](../the-target.md) says.
That was before the limits on age and the bounds on gateways' queues. The simulation does not show it: in 36 such runs no tick waited 1 s (`Overload.TheLossOfAVoterAmidItGivesNoSilenceAndNoLateReport`).

# A backlog drained slowly after a stop, between distant sites

**Found by** the simulation: seed 7801133, the one failure of 10,000 from 7800000.

**How it showed.** Five nodes, 43 ms apart, stopped for 14 s in an upgrade. An agent's backlog was then saved after about 33 s, where the limit is 30.

**Cause,** by a trace. `BacklogPace` takes a delay for a queue if it is well over the calmest of the last 20 seconds. It measured the delay by counting unsettled blocks.
The gateway had had no station for some seconds, and so no block. The agent's ordinary two blocks then looked like a queue, and the pace stayed at its floor for 20 s.

**Fix.** The delay is the time that the last block took, or the oldest has taken, which does not depend on how many there are. There is none before the first block. A delay that keeps the pace near its floor for 3 s is not of the backlog's making, and becomes the new base.
The allowance for round trips went, since the base includes them.

**Cost.** As for [slow disks](slow-disks-starved-the-backlog.md).

**Tests.** `Simulation.ABacklogDrainsAfterAStopBetweenDistantSites`, which is that seed.

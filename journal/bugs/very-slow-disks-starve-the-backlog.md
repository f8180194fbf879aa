# Syncs of 150 ms or more starve a backlog

**Open.**

**Found by** an independent tester (a model): `slow_disks`, after the fix for [slow disks](slow-disks-starved-the-backlog.md).

**How it shows.** With steady syncs of 150 or 250 ms, a backlog drains at 250 to 500 receptions a second, and the status is healthy. With 80 ms it drains at over 12,000.

**Likely cause,** by reading. Slow syncs settle blocks in batches, and between those the delay rises for longer than the six ticks in which `BacklogPace` looks for a queue.

**Tried.** A window as long as the calm delay. The simulation then drained in time at 150, 200 and 250 ms. Real processes on a busy machine took 54 s for 60,000 receptions at 150 ms, and at 250 ms had 47,000 left after 65 s. It was not kept.

**Test.** `KnownBug.ABacklogCrawlsOnDisksWhoseSyncsLastManyTicks`.

# A loss while the third copy is seconds behind gives late reports

**Open.** `KnownBug.ALossWhileTheThirdCopyIsSecondsBehindGivesLateReports` expects it.

**How it showed.** At dba49661, in one run of three of `nation-attacked` on three machines of four cores. While a backlog drained, a tick's lanes took n2 138 ms and n3 80 ms.
In about 10 s n2 fell 3 s behind: it was stepping ticks 881 to 888, in a job of 690 ms, when tick 945 was settled. Then the voter n1 was frozen for good.
Reports waited 2.0 s for n2's lanes, and 1,017 were late, the oldest 2.7 s old.

## Cause

[The rescue from snapshots](../slow-third-copy.md) did happen, but it is too slow at this size. By n2's trace, in seconds from the last tick that was published:

| s | what n2 did |
|---|---|
| 0 to 0.6 | It gave no lane of any use. A peer counts as responsive for 0.3 s. The cores stayed full, probably with the next eight old ticks: a job that has begun cannot be called off. |
| 0.6 to 1.9 | It fetched 43 MB of states from n3, in 41 answers. `Blobs` asks for 1 MB at a time, and a round took about 33 ms on these busy machines. Lanes came back at about 70 a second, from snapshots up to 8 ticks older than the tick that was awaited. |
| 1.9 | The last lane reached that tick, and reports went on. Its tiles had not been let go. |

Meanwhile the lanes that came first ran on to the newest tick, in small groups, though no report could use that until the last lane was there.

Before the loss nothing minds the lag. The other two set the pace, so the backlog is not slowed for n2. It lets go of spare units only at 80 ticks behind, which is 4 s of a large network's ticks.
So it spends all its cores on results that nobody compares after 40 ticks, and holds states that it will throw away at a loss.

`bench/trace_table.py` books most of this wait as "waiting for a block", though n2's trace has no such event then.

## In the simulation

The costed nation, on three like machines. One is given extra work in each tick, and another is then frozen. Longest silence, in two to four seeds:

| extra work, in cores | level at the loss | 1 to 2 s behind | 2 to 3.7 s behind | after it has let go, at 4 s |
|---|---|---|---|---|
| 1.7 | not run | 1.2 s | 1.2 s | not run |
| 2.0 | not run | 1.3 to 1.4 s | 1.4 to 1.5 s | 0.9 to 1.0 s |
| 2.4 | 0.2 to 0.3 s | 1.6 to 1.7 s | 1.8 to 1.9 s | 1.1 to 1.6 s |
| 2.6, as in the test | 0.2 to 0.4 s | 1.8 to 2.0 s | 1.9 to 2.2 s | not run |

All six points of the test's range give 2.0 to 2.2 s.

**The test shows only a part of the cause.** The tiny world's states are small, so fetching them takes no time there. Its wait is for cores alone, which the old jobs and the catching up need,
and its node is shorter of them than n2 was: it falls 3 s behind in 6 s. A mend that passes the test must also be run on real machines.

## What a mend would need

None of this has been tried.

- Fetch a rescue's states with several requests under way. That was the largest part on the real machines.
- Call off a job once its units are stopped, between two ticks at least.
- While reports wait, step first the units that are furthest behind.
- Do not let a spare copy lag for seconds. It could let go of some units sooner and keep the rest level, so that a loss needs only those fetched. Or a backlog could go at the pace of the third copy.
- Charge the costed simulation for the size of states, so that it shows the fetch.

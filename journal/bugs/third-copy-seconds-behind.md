# A loss while the third copy is seconds behind gives late reports

**Mended** in the simulation: `AThirdCopyShortOfCores.`. It has not been run again on separate machines.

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

## The mend

- **A spare copy keeps what it can keep level.** A busy node that is 300 ms behind, and has not gained in 400 ms, keeps three quarters of the work that it managed.
- **A backlog goes at the pace of the slowest copy,** since its lag counts as delay.
- A job ends when its units are stopped. A rescue fetches 6 MB at a time, and its units are stepped before the others go further. The simulation cannot show the first two.
- [What is late all the same is not published.](../overdue-ticks.md)

The test's six runs now have 0.85 to 1.13 s of silence, for 2.0 to 2.2 s.

**What failed.** At first the node let go at once. But snapshots are made only for units that some node lacks, so a loss in the next half second found none, and took 60 lanes back to the checkpoint: ticks waited 5.7 s in one seed of the costed nation.
A unit now *rests*, unstepped, until a snapshot of it is known.

**Not done.** Shedding the surplus for a lagging spare. It would cost reports, and a degraded verdict, for as long as one machine is slow, which `Moving.ANodeThatFallsBehind…` forbids.

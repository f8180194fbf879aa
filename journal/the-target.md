# The target on separate machines

**Question.** Do two centres of three 4-core machines hold `nation-attacked` through the loss of one centre and a machine of the other? One machine of 32 cores cannot say:
the nodes need 24, and the senders of two streams for each of 1,000 stations need more than the rest.

**Not at d4a918e7.** `bench/separate_machines.py`, seed 8501, 90 s, one run each. The senders and the feed stood at the first centre, 60 ms from the second.

| senders | the loss | delivered | worst 5 s | age p50, oldest |
|---|---|---|---|---|
| 2 | at 35 s | 29.0% | 0% | 430 ms, 1,248 ms |
| 8 | at 60 s, after the attack | 96.4% | 75.7% | 384 ms, 1,809 ms |

Both centres shed load from the cold start on, and the second acknowledged only 55% of one sender's traffic within the second run. In the first, the senders fell behind
once each held 56 million unacknowledged receptions. So its last half measures the senders: real agents would have spooled. Export and replay were not checked.

A node got about 2.6 cores. The tunnels between these machines took 0.35, and about a seventh of the time was idle even while load was shed, which is not traced.
The gate took about a third of the computing threads for the first 30 s. After the attack and the loss, fits took 0.8 core on a survivor.

## How many machines does a centre need?

Two centres of six and their senders take over 80 cores, so this too needs separate machines.

**At 24c1e586 no size held the target,** which is 99% in the worst 5 s and no report over 750 ms old. These are `bench/separate_machines.py` on `nation-attacked`, seed 9601, one run each.
The centres were 60 ms apart, and one was lost at 35 s with a machine of the other. The raw files were not kept.

| machines of 4 cores, a centre | worst 5 s | oldest report, ms |
|---|---|---|
| 3 | a silence of 1 s | 2,273 |
| 6 | 97.4% | 1,268 |
| 9 | 99.2% | 1,076 |
| 12 | 98.4% | 971 |
| `wam solve` on the same traffic | 99.45% | 724 |

No report was false, and export and replay passed at both centres. Three causes were seen:

- One copy of the engine takes 2.1 + 0.55 cores, and each of three machines runs a whole copy.
- The hosts stole about 0.5 core of each machine.
- A cold start sheds for 3 to 5 s.

The last row shows how little the engine leaves: 0.45 point and 26 ms, for the network, the distance and the failure together.

`dense-giant` was **not measured,** since 26 sending machines could not simulate it. Runs of `nation` and `headroom` on one cluster were made at that commit too, but their figures were lost.

## One cluster

**Question.** Does one cluster hold `nation` on 3 machines of 4 cores and `headroom` on 6, with and without the lasting loss of a voter? If not, on how many? Twelve such machines and their senders do not fit in 32 cores.

**None of the sizes holds either load.** [Performance](performance-0.6.0.md#sizing) has the worst 5 s and the oldest reports. These are the other figures of those runs: commit 6236e080, seed 9701 for `nation` and 9702 for `headroom`.
The first voter was frozen for good at 35 s. Each cell gives the run with no fault, then that with the loss.

| load, machines | senders | delivered, % | median age, ms | longest gap in the feed, ms | cores a node | stolen: mean, most | largest node, MB | exported, millions |
|---|---|---|---|---|---|---|---|---|
| `nation`, 3 | 7 | 78.7, 76.3 | 373, 336 | 298, **5,476** | 2.2, 2.2 | 0.3, 0.9 | 1,347 | 91, 117 of 380 |
| `nation`, 6 | 7 | 99.81, 99.23 | 194, 261 | 190, 545 | 2.1, 2.1 | 0.4, 1.2 | 1,262 | all, 356 |
| `nation`, 9 | 3 | 99.86, 99.85 | 137, 155 | 179, 153 | 1.6, 1.6 | 0.4, 2.0 | 1,047 | all, all |
| `nation`, 12 | 7 | 99.88, 99.71 | 149, 157 | 113, 248 | 1.4, 1.3 | 0.5, 2.1 | 988 | all, all |
| `headroom`, 6 | 18 | 83.0, 63.9 | 366, 364 | 453, 475 | 2.1, 2.0 | 0.3, 1.0 | 2,425 | 278, 141 of 975 |
| `headroom`, 12 | 16 | 91.0, 92.9 | 341, 332 | 332, 311 | 1.7, 1.8 | 0.4, 1.9 | 2,123 | 447, 496 |

No report was false, and in all twelve runs replay gave what was published. Where every reception was acknowledged, export gave exactly the number sent.
Elsewhere it gave more than were acknowledged, and the senders still held the rest when they were stopped, 8 s after the run. Only the counts were compared.

- **Three machines went silent for 5.5 s as the voter was lost,** and 2,364 reports were over 1.5 s old, up to 6.1 s. They were storing under a third of the load, so this is about where the promise for overload ends.
  Status said unfit meanwhile. An earlier run was silent for 2.0 s at the same point. The cause was not traced. The other runs broke no promise that the scorer checks.
- **Every size sheds at a cold start,** so none can be held, whatever the failure costs. In those first 10 s, which are not scored, reports of `nation` were up to 2.4 s old on three machines and 1.1 s on more. On `headroom` and six machines they were up to 2.6 s old.
- **Twelve did no better than nine.** Three of the twelve lost 0.9 to 2 cores to their hosts in the run with the loss. Single runs cannot tell that from a cost of size.
- **`headroom` on twelve is worse than with 0.3.0,** which [delivered 99.3% in the worst 5 s](speed-by-release.md#large-loads-through-a-failure), on other machines and another seed.

### Were the senders the limit?

Not on `nation`. Each kept up with the clock and had 0.4 core idle in its busiest 5 s, or 0.16 with nine machines. Only on three machines with no fault did two fill their memory, which cost the last 0.5% of the traffic.

On `headroom` they were in part, so its shares may be too low. On twelve machines one or two of the 16 fell behind, while their hosts stole over a core. On six, with the loss, one of 18 did, and the last 2% of the traffic was never offered.
That does not change the answer: the nodes put traffic off from 2 s to the end, and on six with no fault every sender kept up.

### What went wrong in measuring

- Three senders were tried first for `nation`. One takes about 1.7 cores for a million receptions a second, and holds at most 56 million that are unacknowledged.
  On three machines they offered only 70% of the load, and 43 and 47% were delivered. On six, one lagged in the run with no fault, which delivered 74%; the run with the loss gave 89.9% in the worst 5 s and 1,188 ms. Those four runs were made again with seven.
- A new virtual machine pays about 3 s for the first use of each gigabyte. The runs with the loss came first, and on nine and twelve machines their cold start shed until 12 to 14 s, against 6 to 8 s in the next run. So their worst 5 s may be the start's, and not the loss's.
  Before the runs of `headroom`, each machine touched 6 GB.

## The final code

**Question.** Does the released code hold the target on nine machines a centre, the size that came nearest above? The near centre is lost, so the feed is left with the one 60 ms away.
The run with no fault comes first, so that the loss meets machines that have been used.

**It does not.** This is 6889bb11 on `nation-attacked`, seed 9803, for 90 s, one run each. The near centre and the far one's first voter were frozen at 35 s.

| | delivered, % | worst 5 s, % | age p50, p99, oldest, ms | longest gap in the feed, ms | exported near and far, millions of 382 |
|---|---|---|---|---|---|
| no fault | 99.39 | **98.8** | 290, 617, **1,114** | 363 | 365, 381 |
| the loss | 86.2 | **65.5** | 368, 1,042, **1,704** | 943 | 140 until it was lost, 143 |

**With the loss, 54 reports were over 1.5 s old, which breaks a promise.** No report was false. In both runs, each centre's replay gave what it had published, and its export had more than it had acknowledged.
The twelve senders offered every reception, and each had at least a quarter of a core idle in its busiest 5 s.

In that run the far centre shed from the start to the end. The hosts stole 1.9 to 2.5 cores from three of its nine machines, one of them a voter that survived, while three others had over 2 cores idle.
So starved machines probably set the whole centre's pace. That was not traced. The near centre hid it until the loss.

The run is far worse than the 99.2% of 24c1e586. The code, the seed, the hosts and perhaps the centre that was lost all differ, and one run cannot tell them apart. It was not repeated.

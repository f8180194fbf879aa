# One window of credit

[One rule](one-rule.md) has since replaced the window. The measuring of links, and all on distance, still hold.

## Problem

The [controller](overload.md#the-controller) that put traffic off had three faults. It knew only busy processors, so full links stopped the reports. It took distance for lag, so three sites 60 ms apart
shed with no fault. And it waited for cuts that an overload delays. It had a rule for each surprise: two factors of fall, three of rise, a test of growth, a way to take back false alarms, and two reflexes in the gateway.

## The design

- **One rule** gives the share: what the publishers have lately done, corrected by how far the work that waits differs from a quarter second of that (`ticks/credit.h`). The proposer puts it into the cut.
  Each gateway applies it too, by its own clock, and acts when it is overdrawn.
- **Links are measured** by stamps on the messages (`peers/links.h`). The least delay is distance, which waits and limits now allow for. The rest is a queue.
- The gates stay: nothing is put off unless something is short, or for a stuck engine.

## What was tried

Three simulated nodes, 12 s of each hindrance, seeds 1 to 16. Unhindered, a run has 48 reports. Each cell is the mean of those on time, and in brackets the runs with a late one.
These seeds were used for tuning. Each row includes those above it.

| | 2 times the processors | 3 times | 5 times | 3 times, and messages 20 ms late | links of 12 Mbit/s | 8 | 6 |
|---|---|---|---|---|---|---|---|
| before | 41 (0) | 32 (0) | 22 (0) | 24 (13) | 12 (7) | 1 (4) | 0 (2) |
| credit by the last 400 ms, and queues by heartbeats (3049c8e2) | 44 (0) | 38 (0) | 20 (7) | 34 (3) | 38 (0) | 10 (10) | 2 (1) |
| by the whole wait, up to 3 s | 44 (0) | 38 (0) | 28 (1) | 31 (1) | 40 (0) | 22 (7) | |
| word of queues goes by the bulk channel | | | | | 41 (1) | 32 (5) | 10 (7) |
| no second copies on full links; a lower gain; gateways act a tick sooner | | 35 (0) | 26 (0) | 26 (0) | 45 (0) | 33 (3) | 22 (1) |
| a gateway closes while its blocks queue; every message is stamped (ae9bff19, with `CL=2`) | | | | | 45 (0) | 35 (0) | 25 (0) |
| **one starved gateway does not act alone; queues count from 35 ms** | 44 (0) | 36 (0) | 25 (0) | 29 (0) | 45 (0) | 38 (0) | 29 (0) |
| new seeds 101 to 116: before | 41 (0) | 33 (0) | 21 (0) | 24 (12) | 20 (2) | 1 (7) | 0 (2) |
| new seeds 101 to 116: now | 44 (0) | 36 (0) | 25 (0) | 30 (0) | 45 (0) | 39 (0) | 30 (2) |

The price is age. At three times the oldest report went from 751 to 1,095 ms, and at five times from 1,220 to 1,464. On 6 Mbit/s the tiny world's four aircraft still have gaps of up to 4.4 s, and the late reports were up to 1,680 ms old. That is about a third of what the busiest link needs. [A later change](bugs/half-links-stall-consensus.md) ended those late reports.

- **Ticks are published in lumps.** After a lump, a short measure says that all is well, the window opens fully, and the next lump is later. That is probably why an earlier trial of credit failed on starved processors.
- **Word of a queue waited in that queue,** so it came 1.4 s late.
- **A stuttering gateway put traffic off by itself,** in 3 of 100 runs. Agents take a refusal for an answer and stay, where they would have moved on. So it takes two starved nodes, or two senders with full links.
- **Backlog filled the links, and fresh traffic was put off** (seed 5300525). Links now count as full only half a second after the last backlog was settled. Counting from when it was taken was too short in 4 runs of 45.
- **Half the work at an overload's onset was sent twice.** Cuts were slow but did not stop, so no gateway asked for patience. Now they do. At three times with late messages, the mean oldest report of 120 runs fell from 1,037 to 868 ms, and the late runs from 3 to 1.
- **Forgetting full links within 1 s** made the share rise too fast: 3 runs were late at 6 Mbit/s. They are now feared while short queues remain.

## Distance

At 60 ms and half load, 147 ticks in 12 s had shed, and now none does. The seeded simulation draws distances of up to 60 ms in 15% of its runs, and bandwidths in 15%.
That showed backlog crawling between distant sites: its pace took the round trips for a queue, and a client with small uploads got in only one a tick.
One fault may there hold reports up for 600 ms and five round trips. The round trips were added after seed 5100420 had taken 652 ms, at 58 ms apart.

Seed 5200615 then took 969 ms. A lease moved only to a voter whose vote for the last cut was in, which between distant sites it never is. So it stayed with etcd's leader, whose loss costs an election.
There the cut before now does. In 48 losses at 60 ms, the longest wait for a tick fell from 537 to 280 ms.
With uneven distances the lease still stayed with the leader in 20 runs of 80, since the other voter was the farther. A voter is now judged by its own distance. The price is ticks as long as the round trip between the two that do not lead.

## On real processes

`bench/links.py --mbit 8 --seed 5201`, one run each on a busy machine: 86 reports a second came on time before, 902 were late, and there were 7.9 s of silence. Now 1,023 of 1,120 come, and none is late.

On starved processors the simulation misled. With `bench/overload.py --scenario peak --times 3 --seed 5202`, on a machine with three times more work than cores, credit kept 8 to 16% of the reports where the old controller kept 25 and 28%.
A trace showed the share at its floor throughout, with all three voters proposing each cut to etcd. Three changes were then made together:

- A lease's partner, and the next proposer, are more patient while ticks are long. That was worse on full links (34 reports for 38 at 8 Mbit/s), so it is not done there.
- A starved node does not report its links as full.
- The share does not fall while nothing waits. It had been snapping back to a window that its own rationing kept small.

Alternate runs, now with a fifth of a core for each node. The two programs' engines differ by an hour's changes, so only large differences count:

| | reports kept | longest silence | late |
|---|---|---|---|
| before (d257da62) | 29%, 23% | 1.0, 0.9 s | 1,105, 551 |
| now | 34%, 45% | 1.3, 0.7 s | 623, 740 |

Both had late reports, probably because the fit of the network took no less time when traffic was put off. Once it yielded too (d38cd0ab, seed 5204), two runs kept 57 and 66% of the reports, with none late during the overload.
All these counts include some 200 to 600 that were late in the run's first seconds, before it.

**Later runs of `bench/links.py` were not clean.** The engine had changed since the clean one at 60 ms, and a whole run of the tests shared the four cores during all but the first. Every one shed with no fault:

| seed, and round trip | longest silence with no fault | as nodes are lost | late |
|---|---|---|---|
| 5203, 30 ms, twice | 0.7 s | 1.0, 0.6 s | 11, 0 |
| 5203, none | 0.7 s, and later 1.1 | not tried | 0 |
| 5201, 30 ms | 0.2 s | 1.8 s | 1,190 |
| 5201, none | 1.0 s | 1.4 s | 0 |

So the stalls need no distance. They went with the engine's cost, which the fit and [the gate](gate-cost.md) had raised fivefold. A tick waits for a fit that is due, on every node at once.
Two programs ran side by side at 60 ms, each on four cores that it shared with six busy loops (seed 21102, one run each). Both costs fell between them, so I did not tell the fit's part from the gate's.

| | with no fault: longest silence | oldest report | shed | as each node is lost: longest silence | oldest report | late |
|---|---|---|---|---|---|---|
| ea4d7603 | 904 ms | 1,412 ms | yes | 414 ms | 896 ms | 0 |
| 082fb719 | 123 ms | 630 ms | no | 431 ms | 865 ms | 0 |
| 082fb719 on eight cores with no loops, seed 21101 | 156 ms | 618 ms | no | 442 ms | 830 ms | 0 |
| the same, seed 21103 | 107 ms | 587 ms | no | 368 ms | 811 ms | 0 |

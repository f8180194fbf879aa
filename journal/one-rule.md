# One rule for overload

## Problem

[The window of credit](credit.md) had grown a dozen rules around it, and the traces of `nation` on separate machines showed three faults.

- **It lasted too long.** A burst of half a second dropped the share to 4%. The window then followed what had been done since, which its own rationing kept small, and rose by ten points a second. On six machines, 74% of the ticks that put traffic off waited under 200 ms.
- **It had no middle.** Nothing happened before 375 ms but the stop of backlog, and then everything.
- **It cycled.** The engine's surplus returned a second after the queue had gone, and brought the next burst.

A prototype set the share to exp(−3 × excess − 1.5 × its sum over time), aiming at a queue of 120 ms. That gained 9 to 12 points in the worst 5 s of an overloaded quarter of `nation`.
But it left starved nodes and full links to the old window, would have touched 11% of the healthy ticks on twelve machines, and failed four tests.

## What shedding saves

One copy of the engine on a quarter of `nation-attacked`, thinned as gateways would from 12 s on. Milliseconds of CPU a second, from 18 to 32 s, one run each.

| kept: Mode S, Mode A/C | receptions/s | calibrator and fits | lanes | tiles | worst 5 s, %: all, Mode A/C |
|---|---|---|---|---|---|
| all | 1,052,000 | 195 | 243 | 496 | 99.5, 97.6 |
| all, **with the surplus shed** | 1,052,000 | 102 | 216 | **168** | 99.2, 93.7 |
| 50%, 50% | 530,000 | 115 | 156 | 149 | 93.3, 68.4 |
| 20%, 20% | 218,000 | 82 | 79 | 122 | 69.4, 44.1 |
| 4%, 4% | 51,000 | 86 | 40 | 113 | 35.6, 20.3 |
| 100%, 30% | 476,000 | 130 | 159 | 115 | 95.3, 50.1 |
| 50%, none | 120,000 | 121 | 69 | 38 | 84.4, 0 |

So the surplus is half of the engine for 0.3 point, and must go well before any traffic does. Putting off mostly saves what lies outside the engine.

Keeping Mode S first would deliver more for the same engine. It was not built: a run would fall into a piece for each Mode S reception, each with its own batch in the block and in every node's calibrator,
and no run would be whole, so all would come twice. That loads just the part that putting off relieves. It would also give up a class of aircraft.

## The design

One figure, the *room*, is the capacity, plus or minus what brings the work in the queue to its aim within 300 ms. Backlog, the surplus and the share are thresholds of it. The proposer and a starved gateway use the same function.

- **The queue is counted in work,** and not in time. Thinner ticks shorten the lag only once they reach the head, and a rule that waits for that overshoots.
- **A healthy cluster is taken to have half as much again in hand.** So it rides out a sudden queue of 375 ms, as before, while a queue that stands uses that up. This replaces the rules for bursts and for the start of rationing.
- **The capacity rises ever faster while the queue stays away.** This replaces the quick way back for idle nodes, which was closed whenever one job ran.
- **The aim lies above the least recent queue,** so slow disks or uneven machines are no overload.
- **Every voter learns from the cuts,** and not from its proposals, so a lost proposal or a change of proposer changes nothing.
- **A try to do without shedding the surplus that fails doubles the wait for the next.** Live, each try had cost a queue of 400 to 550 ms, every two seconds.

## What was tried

Three simulated nodes, 12 s of each hindrance, 12 or 16 seeds, which were used for tuning. Unhindered, a run has 48 reports. Each cell is their mean, and the oldest of any run in ms. Each row includes those above it.

| | 2 times the processors | 3 times | 5 times | 3 times, messages 20 ms late | links of 8 Mbit/s | 6 | uploads on 14 |
|---|---|---|---|---|---|---|---|
| the window of credit | 45.5, 847 | 35.2, 897 | 24.2, 1,456 | 31.8, 1,103 | 41.5, 1,051 | 36.8, 877 | 24.7, 1,529 |
| the capacity integrates the queue's excess | 45.1, 890 | 38.0, 1,265 | 26.3, **1,728** | 35.1, 1,298 | 39.7, **1,687** | 33.6, 773 | 14.2, 1,147 |
| it follows what is taken in | 45.8, 808 | 39.6, 1,109 | 27.3, **1,728** | 36.6, 1,150 | 42.4, **1,834** | 33.2, 1,288 | 14.3, **2,108** |
| gateways tell what they put off unasked | 45.4, 822 | 37.7, 1,015 | 26.6, **1,728** | 35.6, 1,183 | 42.2, 884 | 34.2, 857 | 21.0, 1,111 |
| that no longer counts as a long tick | 45.4, 715 | 37.8, 1,030 | 27.2, 1,191 | 34.8, 1,248 | 43.5, 901 | 34.4, 810 | 21.4, 1,151 |
| 1.5 in hand, not 1.25; the lag is the oldest tick's age | 45.8, 755 | 39.2, 1,185 | 28.1, 1,263 | 37.7, 1,063 | 41.7, 1,291 | 35.6, 892 | 21.8, 1,194 |
| **the capacity falls twice as fast** | | 37.4, 979 | 25.9, 1,263 | 35.2, 1,097 | 42.5, 888 | 33.6, 807 | 26.4, 1,061 |

- **An integral of the excess learnt nothing.** The rule's own quick part, or a gateway, emptied the queue before the integral had moved. So the share swung between 100 and 4% every second.
- **The old window had a fault that the new rule inherited.** A gateway noted its own 96% as if a cut had said it, took the next tick to be 100 ms long, and so saw 150 ms less queue. It opened again at once.
  The proposer did the like with a real long tick.
- **I had meant to begin earlier,** at about 270 ms. A cluster at 90% of its processors then put traffic off as it lost a node, in 2 seeds of 20. The surplus now goes at that point instead, which leaves no backlog.
- Taking traffic in by the room while ticks are shed whole, and not 4%, doubled the ticks that were shed.
- **A capacity that fell at full speed from the first sign** put traffic off in 5 of 60 such losses, since a gateway's brief alarm counted too. It now falls slowly until a cut puts traffic off, and 1 of 60 does, with a queue of 379 ms.
- **A queue of the thinnest ticks lowered the capacity to its floor,** as while the calibrator is cold, though no traffic was to blame. It no longer does.
- **From the floor, idle nodes took 1.5 s to take everything in,** where the old rule took 1 s. Agents wait 2 s and more after their last refusal, so a test's backlog was saved too late. The capacity now grows bold six times as fast while nothing is short.
  That was not enough. An agent changed its gateway amid the backlog, and each gateway took a second to rise from a tenth of its fresh traffic. An idle one now begins at the whole of that.
- **Stations that return together on narrow links** then failed their test on one of its three seeds. It fails 18 of 120 seeds, and 16 without the quicker start, so that was not the cause. The backlog's pace doubled while its queue was still too short to count.
  The pace now pauses at 30 ms of delay, and a queue of ticks amid backlog lowers the limit on age. With nearly those thresholds, 10 of the 120 failed; the second change alone left 16. The rest were not traced. So the test's promise is still not kept in about one run of twelve.
- **Mode A/C first, in the deepest overload only** (the commit "Put Mode A/C off first in the deepest overload"). Below a share of 20% the pieces are few, and by the table above the engine would be about a third cheaper.
  At five times the load the simulation gave 25.3 reports for 26.2, gaps in 15 of 32 runs for 8, and one late report for none. It does not know that tiles cost more, so that may be the wrong verdict. It was not run on real nodes.

## On real nodes

`nation-attacked` at two centres, 60 ms apart, through the loss of the near one and a voter of the other. One run each. Other changes lie between the two commits, above all ticks of 50 ms and a cheaper engine.

| machines a centre | commit | delivered, % | worst 5 s, % | oldest, ms |
|---|---|---|---|---|
| six | e46e4561, with the ramp | 97.9 | 88 | 1,275 |
| | 29116c7c, with the rule | 99.8 | 99.2 | 736 |
| three | e46e4561 | 97.6 | 79 | 1,113 |
| | 29116c7c | 99.5 | 97.6 | 994 |

On three, the two survivors took in all the traffic, with the surplus shed throughout, so their backlog never drained. What they lost was in bursts of the corridor's tile. A queue over 375 ms cannot be told from the start of a threefold overload, so each burst sheds a few ticks whole.

`bench/overload.py --scenario bench/scenarios/quarter-attacked.toml --times 2` ran only beside much other work, so its nodes got 38 to 48% of what they had used, and their speed varied. Four runs, as the rule took shape, kept 95, 88, 50 and 28% of the reports. The first had the old window.
They do not compare, since the engine and the CPU that was halved changed too. None had a late report or 0.7 s of silence, and all were whole within 5 s. In the last two the share sat at its floor: what does not follow the traffic used all that the nodes had.

## Agents thin for starved nodes too

At the least share, a trace of a starved node showed a third to a half of its time going to uploads that it then refused, and to stations that connected again because it was slow to answer.
Gateways already told agents the windows on full links. They now do so when starved as well, except in a ramp, which saves all that comes.

`bench/overload.py --scenario bench/scenarios/quarter-attacked.toml --connections-per-station --seconds 12`, old and new side by side, on a machine with three times more work than cores. Every run is listed. They are noisy, since the share is of what each cluster had used just before.

| `--times` | before: CPU, reports, longest silence, late reports | thinning |
|---|---|---|
| 2 | 42%, 32%, 2.9 s, 0 | 39%, 63%, 0.4 s, 0 |
| 2 | 42%, 17%, 7.8 s, 0 | 52%, 74%, 0.5 s, 0 |
| 3 | 34%, 3%, 8.1 s, 0 | 31%, 13%, 3.7 s, 181 |
| 3 | 36%, 52%, 3.0 s, 0 | 30%, 18%, 3.4 s, 59 |

All were whole within 5 s, under 0.5 GB, and had saved everything 9 to 12 s after the end. At a third the promise is not kept. A node then has 0.15 core, and what does not follow the traffic takes about that: 55 ms a second for calibration, 50 for its own thread and the stations' sockets, and 70 for the other stages.
Cuts then come 2 to 7 times a second. In the run with 181 late reports, one publisher began two ticks in time and its second 0.4 s later, which [no ruling reaches](overdue-ticks.md). So with thinning there are more reports to be late, where there was silence.

## What is left out is saved

A cluster that was just short of cores acknowledged only 63 to 87% on separate machines. It refused what it put off, and took no backlog for as long as it shed anything, though saving a reception costs a third of computing it, and a refused one is decoded twice.

A gateway now saves the rest at once, as in a ramp, and takes a backlog at its least pace, a tenth of the fresh traffic. In the costed nation, two survivors that compute 82% have saved everything a second later, and an older backlog too.

| it still refuses | why |
|---|---|
| while it is starved, or links or its disks are behind | Saving is then what is short. |
| once over half has been put off for about 2 s | Below half of the replies, each further one costs many more reports. |
| while ticks are shed whole | Saving then slowed a survivor's catching up: 1.54 s of silence in one seed, and 0.68 without. |

The price is the share that is computed. Through a loss, four overloaded seeds of the costed nation took in 65, 59, 34 and 54%, for 74, 59, 35 and 59%. On separate, slow machines the target then acknowledged 99.0%, for 92% a few commits earlier.
The rest was a backlog that drained at 0.6M a second on idle nodes: a gateway's stations could have only 250,000 receptions unanswered, and a receipt takes about 300 ms. With three times that, the backlog of the half below was saved in 19 s, for 28. One run each, on one machine.

The backlog's pace also falls to 0.6 at a standing queue, and not to half. One gateway had stayed near its least pace for 10 s, and a test's backlog took over its 30 s.

## A quarter of the cores, at full size

`nation-attacked` on three nodes, each stopped for all but 0.39 of one core. The machine had three times more work than cores, so the nodes got less than they were allowed. One run each.

| | CPU, of that before | cuts a second | longest silence | late reports |
|---|---|---|---|---|
| before | 21% | 2 | 11 s, all of it | 266 |
| with the first three mends below, allowed 0.78 core | 30% | 8 | 2.7 s | 102 |
| with all | 23% | | 10 s, nearly all of it | 0 |
| with all, allowed 0.78 core, twice | 39%; 34% | 10 | 0.76 s; 1.4 s | 0 |

Those last two kept 59 and 48% of the reports, and had 95 and 102% of them from 5 s after it. No node passed 1.1 GB.
`nation`, allowed 0.7 core, got 28% and kept 37% of the reports, with 1.1 s of silence. **One report was late, by 14 ms.** The checker's drill `overload` kept every promise in its one run, with an oldest report of 1,198 ms.

- **The node's logic ran only once a second.** It was polled when all uploads had been read, and those came faster than a starved thread read them. So no agent was told to thin. It is now polled once a seal is 25 ms late.
- **It did not know that it was starved.** One wait counts for 100 ms at most, of the last 300, and there was only one. The last four now count.
- **Shed ticks went through the stages one by one,** so a queue of them never shrank. They now share a job. Agents that thin upload once a tick.
- The late reports have [their own causes](overdue-ticks.md#a-tick-that-one-publisher-has-begun).

**What stands in the way.** With ticks mostly shed whole, a node still took 0.44 core: calibration and fits 0.23, the stations' sockets 0.10, its own thread 0.07, and the rest 0.04. That is 28% of what it needs for everything.
So at a quarter there is nothing left for reports, whatever the rule does. Only a cheaper calibrator, or fewer writes to each station, would change that.

## Waiting for a node is no full link

A message that waits for a node which stands still looks like a queue on its link. Two such nodes make every sender seem choked, which closes the gateways. A node now counts a message's wait only from when it last stood still or was starved.
The simulation did not show that collapse, with two voters of six stopped a third of the time. At full size, the independent check's two starved voters put nothing off even before this change.

## What starved nodes have in hand

A gateway that rationed unasked took the cluster to have half as much again in hand, as one that keeps up does. So it began a tick or two late, and a nation that is suddenly left half of its cores waited over the test's 1,100 ms in one seed of twelve.
The test's own seed had passed by chance, and failed at 1,112 ms once an unrelated change had moved its draws.

| capacity that a starved gateway assumes | longest wait over 48 seeds, ms: mean | seeds over 1,100 |
|---|---|---|
| 1.5 | 850 | 4 |
| 1.2 | 844 | 3 |
| **1** | 756 | 1 |

With 1, 144 seeds gave 766 ms and two over, by a few ms in the one that I looked at. So it is rarer, and not gone. Where only the gateway's own blocks wait, 1.5 stays, or a wait of 100 ms would set it off.
It has not been run on real nodes, where it may put traffic off sooner on a host that stutters.

The shorter waits left `GivesNoLateReportAsItLosesMostOfItsCores` with a ruling in 7 of its 12 seeds, where it asks for 9. It now goes on through further seeds until it has seen 9, and holds each to the same limits.

# Two centres, or one cluster over three sites

**The question.** Both outlast the loss of a building. What does each cost on the same traffic, and do two centres really survive any two failures?

The runs of the first two sections shared eight cores of a 32-core machine whose load was 40 to 135. Each was made once, unless said. [Later runs](#six-nodes-at-the-peak-on-cores-of-their-own) had cores of their own, and replace them.

## The same traffic

`tests/links/compare_layouts.py --seed 13 --seconds 35`: the peak, a connection for each station, and a round trip of 60 ms between sites. The load was 105 to 116.

| layout | worst 5 s | age p50, p99, max (ms) | between sites | nodes' cores | survives |
|---|---|---|---|---|---|
| one site | 99.91% | 93, 307, 527 | | 2.0 | a machine |
| three sites | 99.86% | 393, 537, 769 | 30.6 Mbit/s | 1.8 | a machine or a site |
| two centres | 94.13% | 118, 510, 765 | 4.9 Mbit/s | 4.4 | any two machines; a centre and a machine; a bad release or description |

Distance adds 300 ms to the median of a stretched cluster. Two centres add 25 ms, and take twice the CPU and uplink. All that passes between them is the consoles' samples, which the service does not need.
Their 94% came with no fault, and is most likely the want of four free cores. So the guide advises two centres, unless one history matters more.

## Faults of two centres

`bench/two_centres.py --connections-per-station`. The limits are 0.5 point under the run with no fault, and 750 ms.

**Six nodes at the peak** (seed 11) could not be judged. With no fault, three runs had 98.0, 94.5 and 24.9% in the worst 5 s. Of 28 runs of 26 pairs, 5 reached 99% and 750 ms.
No reply came twice, and no time fell. Two starved runs had a second target and one renumbered a track, before [three such faults](joined-feed.md#starved-processors) were mended.

**Six nodes on `small`** (seed 13), with each line checked against its centre's replay:

| fault | worst 5 s | age max |
|---|---|---|
| 27 of the 30 pairs, killed or paused | 100% | 345 ms |
| `kill-a1-a3`, at a load of 135; five repeats had 100% | 86.0% | 1,354 ms |
| `pause-a1-b3`, `pause-a2-b2`; a repeat of each had 100% | 97.5%, 99.2% | 254 ms |
| either centre killed, paused or cut off, with a machine of the other | 100% | 321 ms |
| upgraded from 5c9731b, restored or rebuilt; then the other killed | 100% | 308 ms |

The two pauses lost a few slots with no late report and no change of centre, so the load does not explain them. Nor do the pauses, it seems. Of nine more runs two lost one Mode A/C slot each, one of them before the pause, and no reception of either aircraft was over 121 ms late.
Each run meets the slots at another phase. With no cluster and no fault, `wam solve` loses two to four slots of one Mode A/C aircraft of this seed at 9 of 40 phases, which makes the worst 5 s 97.5 to 98.9% ([the cause](bugs/one-fix-in-doubt-silences-a-track.md)).
A rebuilt centre has new keys, and the guide had the feed restart for them, which is a gap. It now reloads.

**One node at each centre, at the peak** (seed 13 unless named):

| fault | worst 5 s | age max |
|---|---|---|
| none | 99.91% | 325 ms |
| either killed; the first paused; the second cut off | 99.89% or more | 696 ms |
| all sites moved, in the run or from the start | 99.91% or more | 557 ms |
| the first cut off | 99.91% | **876 ms** |
| the second paused | **98.47%** | **930 ms** |
| a tenth of the first's stations misplaced | **93.54%** | **1,104 ms** |
| rebuilt; restored; upgraded | **97.3%, 84.0%, 90.9%** | **2,008 ms** |
| the first killed, and then the feed | 90.20%, for the 0.5 s of a restart | 313 ms |
| half of the stations each, twice | 99.81%, 99.86% | 425 ms |
| seed 11: none; times 300 ms apart each way, and the first killed | 99.63%; **99.09%, 99.08%** | 724 ms |
| seed 12: the first away for 600 s | **51%**, and 97.4% in all | **3,614 ms** |

The centre that was away had caught up 209 s after its return. Each export then had all 88,810,434 receptions, and the replays had every line that was shown.
In the first run with halves one Mode S address was never shown, and in the second none ([the cause](joined-feed.md#what-may-be-filled)). With times apart the worst 5 s was 97.99 and 98.81% before [slots were paired](joined-feed.md#two-grids-of-slots), though with six nodes.
The benchmark has since gained a column for the machine's own longest stall.

## Six nodes at the peak, on cores of their own

**At about 53231f74.** These were written down some hours later, without their logs or seeds. Each was one run.

| run | result |
|---|---|
| An upgrade from 0.4.0, one centre at a time | No gap. The worst 5 s were 99.86%, and the oldest report 447 ms. |
| `bench/cold_upgrade.py` on an aged cluster of 0.4.0 | Sound. |
| All 30 pairs, `--in-turn` | The worst 5 s were 99.71%, against 99.82% with no fault. The oldest report was **802 ms**. Five Mode A/C ids changed. |

**At 6236e080,** with ten cores for the nodes, the players and the feed. Other work kept the other 22 cores busy, and shared the disk. Each row is one run with a connection for each station.
None had a reply twice, a time that fell, a second target, a renumbered track, a broken promise of the scorer, or a line that its centre's replay lacked.

| seed | fault | worst 5 s | age max | Mode A/C id changes |
|---|---|---|---|---|
| 9101 | none | 99.80% | 269 ms | 0 |
| | the first centre killed, paused, cut off; each with a machine of the second | 99.88%, 99.80%, 99.88% | 409, 493, 406 ms | 0, 0, 1 |
| | likewise the second, with a machine of the first | 99.92%, 99.88%, 99.96% | 249, 280, 304 ms | 0 |
| 9103 | none | 99.88% | 311 ms | 0 |
| | the second's times 300 ms ahead, or behind; the first killed | **99.05%, 99.20%** | 516, 703 ms | 0 |
| | the first killed, and then the feed | 89.86%, for the 0.5 s of a restart | 447 ms | 0 |
| | half of the stations each; every Mode S address of either was shown | 99.50% | 444 ms | 0 |
| | a tenth of the first's stations misplaced; all moved in the run; all from the start | 99.46%, 99.77%, 99.87% | 420, 246, 250 ms | 0 |
| 9104 | the first upgraded from 5c9731b, or rebuilt; then the second killed | 99.89%, 99.91% | 403, 409 ms | 0 |
| 9106 | the first away for 60 s | 99.86% | 499 ms | 0 |

With times apart the benchmark exits 1, since the worst 5 s are 0.8 and 0.7 point under the run with no fault. The starved runs had the same 99.1%, so it is no want of CPU.
The scorer fits one grid of slots to each aircraft, and the two centres' grids differ, and that is at least half of it. With no cluster and no feed, two runs of `wam solve` of this seed, 300 ms apart, have 99.76 and 99.82%.
The first up to 15 s and the second from 14.5 s, which is more than any feed could show without repeats, have 99.38%. Spliced at 15 s they have 97.27%. The feed's 99.05% lies between.
Status named the difference in description or release in each run that had one, when asked 4 s after an edit, or 11 to 15 s into the run.
The centre that was away had caught up 17 s after its return, and each export had all 13,100,144 receptions. Ten minutes were not tried again at the peak.
With six nodes and 400 aircraft on 44 stations (seed 12, three cores), they gave 99.8% and 377 ms. The centre had caught up 19 s after its return, and each export had all 12,185,939 receptions. So the 51% does not come of the absence's length alone, and is not traced further.

The layouts, with seed 9107 and 60 ms between sites:

| layout | worst 5 s | age p50, p99, max (ms) | between sites | nodes' cores |
|---|---|---|---|---|
| one site | 99.93% | 78, 136, 254 | | 1.4 |
| three sites | 99.91% | 348, 453, 615 | 34.4 Mbit/s | 1.3 |
| two centres | 99.98% | 84, 155, 316 | 6.2 Mbit/s | 2.9 |

So the 94% above was indeed the want of cores. `bench/links.py --seed 9105` lost each of three sites in turn: no report was late, the oldest was 761 ms, the longest silence 324 ms, and nothing was shed with no fault.

**At 93888d38,** which [changes how agents leave a gateway](bugs/agent-stayed-with-a-flapping-gateway.md), with `--in-turn`:

| seed | faults | worst 5 s | age max | Mode A/C id changes |
|---|---|---|---|---|
| 9108 | three of a whole centre, and three pairs | 99.79% | 519 ms | 0 |
| 9109 | the ten pair faults from `kill-a1-a2` | 99.84% | 514 ms | 0 |
| | the ten from `kill-a2-a3` | **98.93%** | 390 ms | 0 |
| | the same again, to find the cause; not checked against the replays | 99.84% | 453 ms | 0 |
| | the ten from `kill-a3-b2` | 99.86% | 367 ms | 1 |

The 98.93% is a miss by about 0.4 point, and is not traced: that run's files were not kept, and the repeat did not show it. No report was late in it, and the machine's longest stall was 57 ms.

## The guide

The blocks of `docs/centres.md` were run as written, after those of the operations guide, with six nodes, an agent and a feed. Each machine was a folder, and a script in place of systemd ran the units' own command lines, as root.
All worked. The units' sandboxes were therefore not tried, and nor was removing a centre.

# Two centres, or one cluster over three sites

**The question.** Both outlast the loss of a building. What does each cost on the same traffic, and do two centres really survive any two failures?

Every run here shared eight cores of a 32-core machine whose load was 40 to 135. Each was made once, unless said. They must be repeated on an idle machine before a miss or a pass is taken as final.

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

## The guide

The blocks of `docs/centres.md` were run as written, after those of the operations guide, with six nodes, an agent and a feed. Each machine was a folder, and a script in place of systemd ran the units' own command lines, as root.
All worked. The units' sandboxes were therefore not tried, and nor was removing a centre.

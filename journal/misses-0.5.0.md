# Targets that 0.5.0 misses

The release set out to close every known loss and wrong answer, to serve from two centres, to time stations by GNSS and aircraft, to equip a provider, and to halve its CPU.
This is each target of those that was missed or not shown. The methods are in [accuracy](../docs/accuracy.md), [performance](../docs/performance.md) and the entries named. [0.3.0's list](misses-0.3.0.md) is apart.

## The target

| target | figure | cause |
|---|---|---|
| `nation` under attack, held as a centre and a machine of the other are lost | At 6889bb11, on nine machines a centre, 65.5% in the worst 5 s, and 54 reports over 1.5 s old. With no fault, 98.8% and 1,114 ms. The best earlier run had 99.2% and 1,076 ms. | The engine is too dear for these machines, and [the hosts starved three of them](the-target.md#the-final-code). Not traced further. |

## Lost data and wrong answers

| target | figure | cause |
|---|---|---|
| No known wrong answer | [The README](../README.md#known-issues) lists those that are open. | Each has an entry in [`bugs/`](bugs). |
| No odd network is known to fail | The last set of 1,000 had no miss, but draw 15330137 misses. | [Not traced](bugs/odd-networks.md). |
| Silence of at most 0.3 point for Mode A/C | 0.41 to 0.64 in the corridors and on `nation` | [The gate](gate-on-risk.md#at-the-release), and the rules against false targets. |
| Silence of at most 3 points on odd networks | 3.84, at 046efeda | Most of it is with few stations or few aircraft. |
| One faulty site leaves half of the updates that the sound stations allow | Not shown. 45 of 723 such draws deliver under half of all due updates. | What the sound stations allow was not computed. |
| Calibration has fewer lines and constants | 17,206 and 534, for 11,565 and 427 | The sources of time, and rules beside the fit. |
| The independent check finds no broken promise | 12 of 13 drills. One had a silence of 1,646 ms as an overload began. | [Not traced](independent-check.md). The machine was busy, but a regression is not ruled out. |
| 10,000 new seeds of the simulation with none failing | 9,999 at 0206dd97 | [A backlog took 33 s to be saved](bugs/slow-backlog-after-a-stop.md), for 30. Nothing was lost. |
| The earlier testers' scripts pass | 147 of 151. Three test what was removed. | [`field/coarse_stamps`](bugs/coarse-stamps.md) gets 94.1% delivered, and wants 95. |

## Speed and scale

Speed work was to start once no wrong answer was known, and that time never came. What was done only won back part of what the fit and the gate cost.
Ratios are to 5c9731b, at 24c1e586, or at 0206dd97 for live `nation`.

| target | figure | cause |
|---|---|---|
| CPU of `nation` on four nodes, 0.5 | 1.39 | The engine still runs three times, and the fit and the gate add to it. [The profile](roofline.md) is flat. |
| `continent` on five nodes, 0.5 | 1.52 | The same. |
| `continent` on 24 nodes, 0.35 | 1.05 | The same, and messages grow as the square of the nodes. |
| The peak, 0.65 | 1.23 | The same. About half was fixed for each tick in 0.4.0. |
| Replay of `nation`, 0.7 | 1.47 | The fit and the gate. |
| Memory, 0.75 | 1.01 on `nation`, 1.21 on `continent` | Not profiled. |
| A million receptions a CPU second | 290,000 on `nation`, 140,000 on `continent` | 4.1 and 8.3 times [the floor](roofline.md). |
| Two running copies and a standby | Not in the product | [A trial](standbys.md) gave 0.82 to 0.87 of the CPU, with a worse age through a kill. It was kept out while wrong answers were open. |
| Calibration no longer on every node | Only the fits moved | [Every node keeps every clock](calibration-everywhere.md). |
| Checkpoints stay with the units | Not built | [Voters still fetch them](large-checkpoints.md). |
| No cost in median age, and 5% of p95 | 3 to 10 ms more, and 38 in one contended run; 8% on `nation` | The dearer engine. The p95 is not traced. |
| `nation` held on 3 machines of 4 cores | Not on 3, 6, 9 or 12. Three deliver 24% in the worst 5 s of a voter's loss. Nine come nearest: 98.8%, and 778 ms. | Each of three machines runs a whole copy of the engine, every size sheds at a cold start, and the hosts stole processor time. [The runs](the-target.md#one-cluster). |
| `headroom` held on 6 | Not on 6 or 12: 47% in the worst 5 s, with traffic put off throughout. **0.3.0 gave 99.3% on 12.** | The engine costs about twice what it did then. Some senders lagged too. |
| 10,000 stations and 32M receptions/s on 24 machines | Not measured | 26 sending machines could not simulate that load. |
| Every command timed, and the worst mended | [Three were not timed](command-times.md), and none was mended | |

## Two centres, and one cluster

| target | figure | cause |
|---|---|---|
| Any two machines fail: the worst 5 s within 0.5 point, and no report over 750 ms old | Of five runs, one had 98.93% against 99.8%, and another a report 802 ms old. | [Not traced](two-layouts.md#six-nodes-at-the-peak-on-cores-of-their-own). A repeat of the first did not show it. |
| The same when the centres' times differ by 300 ms | 99.05 and 99.20%, against 99.88% | Probably their two grids of slots. Not checked. |
| A centre is away for ten minutes | Shown with one node at each centre. With three, only for 60 s. | The longer run was not repeated. |
| The table of faults on `nation` | Only the target's run | |
| No late report on full links, or up to a threefold overload | Met in the simulation. Real nodes have given reports 1.7 s old, and so have links with a third of the room. | What is taken in [before an overload shows](credit.md#on-real-processes) must still be computed. |

## Sources of time

| target | figure | cause |
|---|---|---|
| Real arrival times: 80% of slots | 71%, with a p95 of 64 m | The gate refuses coarse fixes. Without the watch for unseen turns it is still only 74%. |
| An attacked area is named within 15 s | Within 3 s at 220 stations. At 20, three seeds of ten took up to 18 s, and an area of spoofed ADS-B was named in five of ten. | Not traced. A seventh is three stations there, the fewest that make an area. |

## The provider's tools

| target | figure | cause |
|---|---|---|
| `wam assess` within 0.5 point of the scorer | 0.37 to 0.76 over on five new seeds of `ordinary-day`. Met at the peak, in the corridor and for Mode S. | Up to three quarters is [Mode A/C aircraft that never had a track](assessment.md#seven-new-seeds), which only a second tracker could find. |
| An hour of the peak assessed in a minute | About 2 minutes, scaled from 10 minutes on four shared cores | It reads every reception. No whole hour was run. |
| The guide followed word for word | [Followed](guide-check.md) from the survey to the acceptance report, but with no packages, systemd or real agents | |
| Install anywhere | The container recipe was not built, the archive's timer did not run under systemd, and the whole tests did not run on Debian 13. | No container engine was at hand. |
| Terrain | Tried only on made-up files | |

## The code and its tests

| target | figure | cause |
|---|---|---|
| The whole CI in 30 minutes, with no check dropped | About 38 minutes. | [The fit makes every flight dearer](quick-gate.md), most under the sanitizers. |
| No test is eased | Three limits on silence were: the product gives 35.6% where one asked 40, 37 and 46% for 50, and 93.4% for 95. [Two are restored since](bugs/eased-limits.md). [Others changed with the fit](tests-after-the-fit.md). | The gate withholds more. The limits on wrong answers stand. A lone Mode A/C aircraft may also have [1.15 ids, for 1.05](bugs/hopping-ids.md). |
| The source ends no larger, apart from new features | 30% larger, and the engine 34% | Doubts that the fit does not model each gained a rule of their own. |

Lines of C++ in `src`, without tests:

| folder | 5c9731b | 0.5.0 |
|---|---|---|
| `engine` | 36,311 | 48,818 |
| `cluster` | 16,461 | 18,643 |
| `recording` | 10,055 | 10,615 |
| `feed` | 4,066 | 8,416 |
| `sim` | 7,523 | 8,305 |
| `station` | 4,316 | 6,304 |
| `net` | 4,691 | 5,037 |
| `node` | 6,340 | 4,027 |
| `assess` |  | 3,559 |
| `console` | 2,454 | 3,147 |
| `admin` |  | 2,960 |
| `cli` | 2,348 | 2,868 |
| `geo` | 1,340 | 1,899 |
| `radio` | 989 | 1,288 |
| `explain` | 1,035 | 1,126 |
| `base` | 824 | 848 |
| `protocol` |  | 539 |
| all | 98,753 | 128,399 |

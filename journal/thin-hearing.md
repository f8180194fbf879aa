# Reports from thin, chance hearing

**Problem.** On the only real arrival times, half an hour of LocaRDS (Schäfer, Strohmeier, Leonardi and Lenders, 2021; the OpenSky Network), 0.6.0 filled 59% of the slots. The stamps are not the cause: Gaussian ones on the same pattern of hearing gain 2.4 points.
Real stations hear by chance. Of the replies that two hear, 62% reach only two or three, and a quarter of the due slots have just one reply at five. Several rules assumed the simulator's rich hearing.

**The measure.** `tests/second_world/locards.py` now counts on each aircraft's best grid, as `wam score` does. The former trial had a fixed grid, which alone cost 9.5 points. It can also score the other half of the aircraft, which nothing was tuned on.
An offline filter with no watch for faults fills 92% under the 2 s rule, so that is the bound.

| what was mis-modelled | change | points, by itself |
|---|---|---|
| A lapsed station's reception was dropped, though that very reply measures its clock 0.4 s later. | It is kept, and the group waits up to 600 ms. | 3.5 |
| The fit gave a station with no beacon the worst bias, 33 ns, for good. Its region has learned that bias. | 12 ns. Not kept: on top of the rest it gave -2.7 and 1.1 on the two halves, and it makes the gate less wary. | 2.5 |
| The turn watch had a variance and no place. | It follows its filter's place, and passes if that bears the track out. | 1.8 |
| Every gap of 3 s counted as a turn. | The next fix weighs the turn. | under 1.2 |
| A region's open faults stayed `untested` until eight aircraft were each heard by seven stations, which never happens here. | The fit's rule. | 0.4 |
| Jumps are judged only against a prediction that coarse fixes may have bent. | Not kept: the last report's course was to count too. | 0.4 |

Those figures are of the prototype, on the odd half, where all six gave 8.4. As built, and with this round's other changes to the clocks and the gate:

| slots filled | odd half | even half | the former trial, on its fixed grid |
|---|---|---|---|
| 0.6.0 | 62.0% | 68.9% | 59% |
| now | 71.8% | 74.6% | 64.6% |

The target of 85% is missed.

**Who waits.** In the prototype every group with a lapsed clock did. Now a lapsed reception is kept only for an aircraft that has lacked a wanted fix for 500 ms, or whose report is overdue. That costs 0.1 point here, and a well-heard aircraft never waits.
The p99 of age on this data still goes from 124 to 620 ms, since nearly all of its aircraft are thinly heard. Those reports would otherwise mostly not exist. A group is calibrated again while it waits only if it has such a member.

**Not with four stations.** In `--seed 900740019` of a campaign with five or six hearers, waiting gave two more fixes of four stations in a turn, and one report 162 m off, of 187,000. Such a reply's one spare measurement goes to the clock, so nothing tests the fix. A reply now waits only with five. That costs 1.0 and 1.5 points on the two halves.

**The figure is chaotic.** Other addresses and an unused register took 0.6.0 from 68.5 to 62.0% on the odd half. At 290 s one station misfitted one aircraft twice, and another had one wild stamp. That makes three jolts, so the region took it for an attack and measured all clocks anew.
Under five to eight aircraft it needs many minutes for that, and thinly heard stations lose their clocks altogether. With no upheavals at all the same run gains 6.6 points, and the other half 1.2.

| tried, and not kept | points | why not |
|---|---|---|
| A tenth of the wander for clocks that GNSS holds | 4.3 with no upheaval, and -0.7 with it | The simulated receivers stray twice as fast as the filter already assumes, and a hidden drag would have more room. A constant plus a bounded state forgets as fast within the filter's memory of about 100 s, so it was not built. |
| No margin on the clocks' errors | 2.9 | It eases the gate, and the p95 goes from 66 to 73 m. |
| Learning from a held aircraft each second, for every four | 1.8 | Within the chaos above, and an aircraft repeats its errors. |

**What is left.** Two fifths of the missed slots are withheld for a site's place, an echo or the altitude. Their tracks are 50 to 75 m off at the median, and one in ten is over 150 m off, so the gate is right about them.
The learned offsets move by 70 ns within minutes, against a stated 17. That looks like these sensors' rough surveys, which the clocks take up differently as the traffic moves. Learning each place to a few metres would be the next gain, and after it an upheaval that can be taken back once the clocks turn out unchanged.

## Beside it

`field6/one_stations_bad_repair_shows_a_hijack` is mended too: CAT021 took any one copy of a squitter, and now passes a new emergency on only once it has been heard twice.

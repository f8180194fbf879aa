# Who gets a lost id in a crowd

**Problem.** `three-corridors` had a Mode A/C report 150 to 200 m off in about one run in four, mostly its id's first. I expected young tracks at a wrong height.
But each of three that I traced was within 10 m of a real aircraft. The publisher had later given that id to a neighbour, and the scorer held the whole target to the neighbour.

**Method.** A temporary log of every id that came back was laid beside the truth. In eight runs of a minute, **46 of 82 went to another aircraft.** The odds took one aircraft in 25 km², and a corridor has about 20 times as many. A new track there seldom has codes yet.

| replayed on that log, with two runs of other loads | right | wrong |
|---|---|---|
| as it was | 38 | 47 |
| with the tracks' heights | 38 | 31 |
| with the number of targets within 2 km | 15 | 9 |
| **with both** | 27 | 14 |
| and velocities | 23 | 12 |

In the product the heights only offset the crowd's count. So nothing changes where no other target is near, and a track's height may be kilometres off. Nor does it after a reset, when every aircraft is still there.

| 20 runs of `three-corridors`, on 8 seeds | before | after |
|---|---|---|
| inaccurate reports | 6 | 2 |
| changes of id | 437 | 440 |
| missed Mode A/C slots, from the start | 31,555 | 31,568 |

The rule was chosen on eight of those runs. The other twelve are disturbed runs of four of the same seeds.

## What is left

| run | reports | cause |
|---|---|---|
| `three-corridors` 8107, disturbed | 1 in each of two runs, 390 m off | A track outlived its aircraft by 2.6 s. Trusting a shared squawk less after a silence missed 1% more slots in six runs, and showed no gain. |
| `three-corridors` 8102, disturbed | a wrong altitude | The first report was right for an aircraft 105 m from the id's later one. |
| `three-corridors` 8105 and 8106 | 6 wrong squawks, of three aircraft | Each is a shared code for a discrete one. In one, the track had hopped to an aircraft whose 6416 holds its 2000. The others are not traced. |
| `rare-aircraft` 8103, disturbed | 3 of no aircraft | A phantom midway between two aircraft that fly abreast, 2.3 km apart, with one squawk and level. It had a code of its own, and replies under one radar only. |
| `ordinary-day` 54001 | 1, 160 m off | A formation of three, 50 m apart, in a hard turn. The track had passed from one flank to the other. |

Five seeds of `rare-aircraft`, 54001 among them, had no false or inaccurate report. In 15 disturbed runs of them, those three were the only ones.

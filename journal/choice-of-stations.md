# Which stations to use, when many hear

**Problem.** More receivers made the service worse, if they stood close together. Mode S kept the ten nearest and a sample by a hash of the id, Mode A/C the eight earliest and four more by rank, and a region of clocks those whose turn it was.
With 20 sensors on an airfield, nearly all that were kept stood on it (`airport_sensors_silence_mode_ac`, `airport_sensors_crowd_out_outer_sites`, `a_town_of_receivers_is_never_timed`).

**Chosen.** `solving/station_choice.h`. Each station has one number, worked out when the network is edited: its *spacing*, the distance to the nearest station before it in a fixed order by lot.
One sensor of an airfield then has the distance to the next site, and the others a few kilometres or metres. Spacing over range is about the angle that a station adds, and a fix keeps the stations with the most.

| option | why not |
|---|---|
| Greedy choice by the information matrix, for each reply. | It needs a place before the solve, and a 4 by 4 update for each candidate and each pick. Not built. |
| Drop the member nearest to another, as receptions come. | The result hangs on the order of delivery, and a group would have to carry its members' places. Not built. |
| Farthest-point order, in place of lots. | A station added 1,000 km away could reorder all the rest. By lot, a spacing depends only on stations within 100 km. Not built. |

Where a stage has its own reason to prefer stations, as whose turn it is, `widen_base()` keeps that order and only makes sure that about half stand 10 km apart. So a network that is spread out keeps its choice.

| change, each on top of the last | Mode A/C, 20 sensors | Mode S, 40 sensors | with a height | a town of 80, no beacon |
|---|---|---|---|---|
| 0.6.0 | 0 to 75% | 31 to 94% | 0 to 11% | 16 to 31% |
| Fixes choose by spacing over range | 100% | 96 to 100% | 39 to 54% | |
| A Mode S group holds 12, for 20 | | 95 to 100% | 38 to 55% | |
| A region's stamps and rim widen their base | | | | 100% |
| So does the fit's sample | | 100% | 91 to 95% | |

The missing heights were first put down to the gate, which counts 20 clocks as less independent than 10. That was wrong, as the third row shows. The fit was a fourth place that chose by rank: the first 32 to hear, and then by turn, so it seldom saw the outer sites together.
Twelve stayed all the same. It costs nothing here, bounds a fix as in Mode A/C, and takes 128 bytes off each waiting reply.
The blind search of Mode A/C was a fifth: its partners were the 11 nearest to the seed. It passed the script, where every station hears every reply, and was left at first.
But with `--built airfield`, draws 2071000019 and 2071000020 delivered 65 and 79% of Mode A/C. With six partners that stand apart, tried first, they deliver 74 and 87%, and the first has more reports than without its airfield.
Counting no more than 12 hearers in what makes a group a fragment gained nothing.

On 66 [really built](../docs/simulator.md#real-builds) odd networks, Mode A/C delivery went from 76.7 to 82.2%, and that of all from the start from 74.8 to 77.8%, with no more wrong reports. One draw, 3070010004, fell from 89 to 83%.

**A due reply no longer goes ahead on any five stations.** The first five to deliver were mostly on the airfield, and their coarse fix used the reply up.
At first five had to stand apart. That raised the median age at `peak` from 66 to 72 ms, because a station whose nearer neighbour did not hear counts as crowded. Then five or most had to, which gave 67 ms, and still changed enough replies of a sparse sky to take `Learning.TheFitsRegionsDoNotDriftApart` from 94.25 to 93.99% inside their ellipses. For this rule 4 km now counts as apart, which gives 94.16%, and leaves the three scripts at 100%.

**On `dense-radio`,** Mode A/C delivery is about half a point under 0.6.0's, and this choice was suspected. It is not the cause: three slightly disturbed runs average 93.0% with it, 92.9% with the old choice put back, and 93.0% with spacings capped at 15 km.

**Left.** Beside 20 sensors or more, the first Mode A/C report of `StationChoice.AnAirfieldsSensorsDoNotSilenceModeAc` comes a second later than beside three. It is not traced.

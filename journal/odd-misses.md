# Where odd networks lose their reports

**Problem.** Odd networks delivered 80%, for a target of 92%. Earlier accounts were of a few dozen draws, and of Mode S.

**Method.** 263 draws of up to 120 s, from 2090000001 and 4090000001, and the three that had lost most against 0.6.0. 246 had a due slot. A build with traces gave the fate of each reply, in lanes and in tiles.
Each slot that `wam score --list` called missed got the commonest reason of the replies that came furthest. Its geometry is the error of the best-heard reply in it, with 10 m of noise at each station and the altitude known to 30 m.
The figures are points of the mean of draws, at 6efb6e8f. 0.7 more were lost by 108 draws that were nearly whole or dear to run, and are not split.

| cause | Mode S | Mode A/C | either, where the geometry is over 50 m |
|---|---|---|---|
| A beacon in doubt | 3.9 | 1.7 | 0.6 |
| A station, an echo or an altitude in doubt | 1.6 | 2.6 | 0.4 |
| Mode A/C stamps in doubt | | 1.8 | 0.1 |
| Too few stations on one time, or no plot | 1.1 | 1.9 | 0.5 |
| Too coarse, mostly by its lasting error | 0.7 | 0.4 | 0.7 |
| The track: its start, identity or surprises | 0.2 | 1.4 | 0.2 |
| **all** | **7.4** | **9.7** | **2.4** |

So geometry alone would allow about 97%. Half of the loss is Mode A/C's, since one draw in ten has no other aircraft.

**What the gate's verdicts cost.** With every doubt of a place ignored, those 138 draws went from 65.4 to 77.9%, which is 7 points of the mean, and had 32 wrong reports for 1. Likely faults still widened the ellipses.
Without the benefit that a beacon's creep gets they gained 2.1, or 1.2 of the mean. So even with no gate the mean would be 87%. Neither was kept.

## What was mended

| change | on | delivered |
|---|---|---|
| [The fit weighs a station's Mode A/C offset](mode-c-evidence.md#under-any-thin-sky), and a first false story no longer ends the use of Mode C | 108 thin skies | 71.0 to 73.3% |
| Replies with no sure altitude count by their timing | the same | 0.3 more |
| Mode A/C counts beside up to three Mode S aircraft | the same | 0.6 more |
| And in networks of over 100 stations | the same | 0.2 more |
| A stop of the service is no outage of the beacons | 62 draws with stops | 70.0 to 70.9% |
| [Stations that have scattered help to place a reply](bugs/scatter-never-ends.md) | one world | from no report to all but 5 s of 0.6.0's |

These were measured on a prototype, before the guard against a second make took some of the first row back. In the end 214 of the draws went from 77.4 to 79.2%, and from 34 silent ones to 29, with one wrong report in both.
That build also has other work on lanes, tiles and clocks. They took 254 s of processor time for 242, on a busy machine.

**Stops.** After 5 s with no input, each beacon counted as having been off the air. Its stations lost their replies, and were 50 times as suspect for a day. The first rule asked only that all beacons were silent, and so excused a lone one that really was off, which a test of reflectors showed.
It now asks that no station delivered anything. The 0.9 point is of the first rule. 4090000020 lost 21 points: its one aircraft leaves two replies, and a beacon under one to five is doubted more than under none.

## The three draws that lost most against 0.6.0

| draw | 0.6.0 | before | now | why |
|---|---|---|---|---|
| 2070070068 | 27%, 3 wrong | 15% | 24% | An echo begins on a path, under a few low aircraft. The fit had 27 replies, and moved that station by 7.5 km. |
| 3070070042 | 31% | 19% | 33% | 0.6.0 let three receivers of one site vouch for their echo, and named a sound beacon as 325 m off. It also has three stops. |
| 3070070051 | 39% | 23% | 78% | The fit had two replies, of Mode S aircraft that hardly move. They kept out a Mode A/C aircraft's. |

Each had the same loss in six slightly disturbed runs. The wrong reports amid [scattering stations in dense radio](gate-across-faults.md#three-findings-against-060) were not looked at.

## Added receivers

Of 43 draws with shared sites, an airfield or a town, and one make, 10 lost over a point to their added receivers before, and 11 do now. The mean gain rose from 1.0 to 2.7 points.

| cause | example | state |
|---|---|---|
| Beyond 100 stations the calibrator gets only a sample of Mode A/C. | 4090000129, which lost 41 points; 4090000077, with 102 receivers | They now lose 6 and 11, since [a quiet station gives all of it](#the-cliff-at-100-stations). |
| A solve at a loose height swings beside an airfield's sensors. | 4090000061, 5 points | Open; see below. |
| The fit keeps one reply of each place, with 16 stations, so most of an airfield stays untested. | 4090000066, 10 points | Open; see below. |

Draw 3084000010 delivers 52% with its added receivers, and 99.9% without. Four `gnss` receivers of one site share an echo of 590 m. The fit finds it within 4 s either way.
But with the four, most stations lose their replies in the fit at 7 s and again at 114 s, as after an upheaval of GNSS, and at 20 s the echo is taken for an onset. Why was not traced. `KnownBug.AddedReceiversCanCost…` has it.

### The cliff at 100 stations

Beyond 100 stations the calibrator got one altitude code in eight, and no squawk. So no reply had a sure altitude, and most of the time there was none.

| option | |
|---|---|
| Count sites, or cells of ground | Not built. It only moves the cliff, and a town's receivers cost as much as any. |
| All of Mode A/C in one period of two, four or more | Not built. Every node would get the whole of a large network's Mode A/C in bursts. |
| All of both modes from a station that hears little | Not built. It would change the clocks' work on every large load. |
| **All of Mode A/C from a batch, if one such from every station comes to 3,200 receptions at most** | 4090000077 went from 3 to 86%; it has 97% without its added receivers. Nine loads of the paired comparison kept their figures. |

A station's batch does not grow as others are added, and the limit falls smoothly: 31 receptions at 101 stations, 14 at 220 and 3 at 1,000. The sample of Mode S still halves at 101.

## The six wrong reports

1,000 odd draws had six wrong reports, where 0.6.0 had three. The 198 draws with 70 aircraft or more were run again, and had seven in six draws.

| draws | what happened | state |
|---|---|---|
| 2095000391, 2095000443 | Two aircraft on squawk 7010 fly 70 to 200 m apart. A new track's course is known to only 28 to 30 m/s. It is reported on one and settles on the other, or lies off both. | Mended. |
| 2095000643, 2095000772 (two) | An id hops between two such aircraft. Each report is within 10 m of a real one, and the scorer holds it against the other. | Open, as are all [hops](bugs/hopping-ids.md). `KnownBug.AnIdThatHopsToAClose…` |
| 2095000123 | A Mode A/C report states 120 m, and is 169 m off. Two of its six stations had not heard that reply. | Open, with no test. |
| 2095000229 | A Mode S report of four stations is 150 m off, in a draw with a step in a cable. | Not traced. |

**Wrong guess:** that 0.7.0 had a new cause. On 45 crowded draws with half of the aircraft on Mode A/C, ids hop 45 times, and 41 times with 0.6.0. Six against three is within chance.
But a report whose velocity is vaguer than 25 m/s, amid a clutter of 15, is followed by a hop 4 times in 67, and any other once in 2,000. Those now wait.

| on those 45 draws | hops | wrong | Mode A/C delivered | a newcomer's median wait |
|---|---|---|---|---|
| Before | 45 | 1 | 85.32% | 4.91 s |
| No report without a velocity while a like neighbour is known | 39 | 1 | 85.28% | 4.94 s |
| **None on a course vaguer than 24 m/s, from a clutter of 15** | 43 | 0 | 85.27% | 4.94 s |

The second row mends none of the three wrong reports: so close a neighbour's replies merge, and it is never known. The limits of the third were chosen with those three in view.

| other draws | |
|---|---|
| 4095000551 | [A second make and a misplaced beacon](mode-c-evidence.md#a-make-as-one-fault). Open. |
| 4095000483 | One Mode S report is 173 m off, after an echo has begun. 0.6.0 has seven. Open, with no test, since disturbed runs do not show it. |
| 4090000091 | Its second targets no longer show. Why is not known. |
| 2610010100 | Nothing is wrong in it. Its one aircraft has [too many reports en route](bugs/rate-outside-an-airport.md). It delivers 100%, and 44% with 0.6.0. |

## Silences that stay

Of 100 faultless draws with under 16 aircraft, 13 deliver under half. Seven were looked at, by their refusals, and three more by their clocks.

| cause | draws |
|---|---|
| Only Mode A/C flies, and nearly all receptions go ungrouped. The stations seem to fall into parts with a beacon each. A tie needs six replies in 2 s. | 2095000500, 2095000512, 2095000920, 2095000980 |
| Clocks run free, and no Mode S aircraft, or only low ones, could time them. | 2095000136, 2095000724, 2095000916, 4095000781 |
| One to three low aircraft cannot clear a beacon. | 2095000432, 2095000803 |

4090000020 is of the last kind. Its one aircraft leaves the fit two replies, and it delivers 67%, for 0.6.0's 99%.

900800897 delivers 35.6% over six disturbed runs, and 40.1% with 0.6.0. In the run that was traced, nearly all of the loss lies between 100 and 160 s. The fit holds its misplaced station for a reflector until 107 s, and every reply is dropped as it moves the station. It was not mended, and its floor stays at 32%.

## Tried, and not kept

| | gain | why not |
|---|---|---|
| Shortening the steps towards a given height, from the third or the 13th on, as is done with no height | 4090000061 went from 86 to 100% | From the third, an id hopped in 900003017, which counts as a wrong report. From the 13th it did too at first, and `AltitudeWatch.AnAltitudeThatLeaps…` lost its height. Neither is traced. `KnownBug.ASolveAtALooseHeightSwings…` has the swing. |
| Keeping a second reply from one place, if it has two stations that the first lacks | On 37 low skies, Mode A/C went from 55.1 to 58.1%, and Mode S from 79.1 to 78.6% | Two wrong reports for none. |
| Testing a beacon's creep by its paths' latest readings against their means. An onset is weighed by replies alone, so a second beacon hardly tests it. | 0.1 point | 55 lines. A mean of 60 s takes up three quarters of a creep, so runs of 120 s understate the gain. It should be tried on runs of an hour. |
| All-call replies of aircraft with no altitude, as evidence | -0.1 on thin skies | No gain. |
| ADS-B positions that agree with a fix, to clear a beacon | Not built | No report may rest on ADS-B. |

**What stands in the way.** Most of what is left is a fault that the few aircraft really cannot show: a beacon under them, or the one station that gives their range. At today's priors and risks that is silence, by design.
The largest thing that evidence could still mend is a second make of receiver [beside another fault](mode-c-evidence.md#a-make-as-one-fault).

## The first set of new draws

    bench/odd_networks.py --seed 2095000001 --draws 1000 --seconds 120

And the same from 4095000001, which are really built. Time ran out: 1,921 of the 2,000 were run on the build that had these mends, and 1,297 of those on 0.6.0 too. Wrong reports count from the first second.

| | draws | delivered | wrong reports | misses by wrong reports | silent | of those with no fault |
|---|---|---|---|---|---|---|
| Odd: 0.6.0 | 1,000 | 80.4% | 3 | 0 | 129 | 14 of 133 |
| now | 1,000 | 83.3% | 6 | 0 | 103 | 10 of 133 |
| Really built: 0.6.0 | 297 | 75.9% | 46 | 4 or fewer | 49 | 3 of 25 |
| now, on those | 297 | 78.5% | 4 | 0 | 42 | 1 of 25 |
| now, on all | 921 | 78.6% | 10 | 2 | 124 | 7 of 87 |
| **Now, in all** | 1,921 | 81.0% | 16 of 2.8 million | 2 | 227 | 17 of 220 |

**No target is met:** 92% delivered, no miss, and under one silent sound network in 50. It is one in 13.

- Each of the two misses is one report in a nearly silent draw. 4095000551 has a second make and a misplaced beacon, and 0.6.0 has no wrong report there; it has a `KnownBug` test.
  4095000483 has a new echo. Four disturbed runs of it had no wrong report, and 26 with 0.6.0.
- 14 of the 16 wrong reports are of Mode A/C, one to three in a draw, and mostly under 100 aircraft or more. [Six are traced above](#the-six-wrong-reports). Twelve of the 13 draws were run again: they have 15 now, 11 at 6efb6e8f and one with 0.6.0. They were picked by today's failures, but on the odd draws the whole count has doubled too.
- Twelve more draws miss by [too many reports in a class](bugs/rate-outside-an-airport.md), ten of them with 0.6.0 too, one not, and one untried. 2095000181 has a 3-D p95 of 153 m en route if its first 10 s count, and misses with 0.6.0 too.

## The second set of new draws

1,000 draws from 2097000001 and 1,000 from 4097000001, of up to 120 s, each run once on both builds. None had been looked at before. The new build is a81f41e2.
67633cc7 then changed the fit of networks with 101 to 300 stations. 393 of the draws have over 100 before any are added, and none was run again.

| | delivered | wrong reports; draws with any | false reports | misses, but for too many reports | silent | of those with no fault |
|---|---|---|---|---|---|---|
| Plain: 0.6.0 | 80.0% | 7; 6 | 0 | 0 | 149 | 24 of 133 |
| now | 83.5% | 5; 5 | 0 | 0 | 109 | 16 of 133 |
| Really built: 0.6.0 | 77.7% | 1,336; 27 | 545 | 16 | 133 | 17 of 101 |
| now | 81.2% | 61; 11 | 8 | 4 | 103 | 14 of 101 |
| All: 0.6.0 | 78.8% | 1,343 of 2.95 million | 545 | 16 | 282 | 41 of 234 |
| **now** | 82.3% | 66 of 2.98 million | 8 | 4 | 212 | 30 of 234 |

833 of 0.6.0's wrong reports are in one draw. **No target is met:** 92% delivered, no miss, and under one silent sound network in 50. It is one in eight.

The four misses are all new against 0.6.0. None is traced, and none has a test of its own.

| draw | | 0.6.0 |
|---|---|---|
| 4097000409, with a second make and an echo | 41 wrong Mode A/C reports, and second targets. Four disturbed runs have 11, 0, 3 and 2 wrong. | 2 wrong, and 1, 0, 2 and 5 |
| 4097000629, five sites with a low echo and three stops | 6 wrong Mode S reports | none |
| 4097000677, with a second make, a low echo and an attack on GNSS | 5 wrong Mode A/C reports, of which four or more are in a row | 1 |
| 4097000066, with a second make | A second target | none |

175 draws gain over 10 points, and 36 lose as much. 90 gain over 30, and 14 lose as much, such as 2097000019, from 99 to 4%, and 4097000990, from 98 to 7%.
Twelve of those 14 have ten sites or fewer and a fault; 2097000227 has no fault. All 14 lose the same without the three mends above. They are not traced.

# What the gate missed

**Problem.** [The gate on risk](gate-on-risk.md) let three kinds of wrong answer through: [a shifted picture](bugs/most-stations-misplaced.md), reports in a run's first seconds, and heights.
The scorer leaves out the first 10 s, so `wam score --from-start` was added. I ran 924 odd networks with a standing fault for 15 s each, from seeds 13000001 and 13002001, and logged each wrong report beside its fix and the fit in force.
Ten draws had 23 wrong reports in the first 10 s, the worst 1,148 m off.

## The causes

| what the gate assumed | what happens | now | seen in |
|---|---|---|---|
| The fit knows which beacon each clock hangs on. | A clock is used as soon as it is found, and the fit is up to a second older. Aircraft carry a beacon's error on to the cells that they tie. The true fault then looks refuted, or is not listed. | If a fix has such a clock, its untested stations may all follow one misplaced beacon. | 13003736, 10000361 |
| The height from the altitude is independent of the fault. | The map of heights was learned from the same timing. So a fix refuted just the faults that the weather had taken up, and reports stated the map's error. | Each fault has its effect on the weather. The map is gated like the place. A track's own height tests no more than the map can. | 11000119, 13005907, 12000009 |
| A fault that explains the residuals makes all others less likely. | It says nothing of one that leaves no residual. | Faults compete only for what the residuals add to their odds. | Read in the code |
| A station that the solver left out is no evidence. | It may be the one that shows the fault. | Each fault is also weighed with those stations put back. | 13002691 |
| Only a place can be untested. | While only short frames have been sampled, the stamps of long ones are unknown. | Those count as untested, and the gate knows the fix's kind of frame. | 13006383 |
| A fix that fits tells against an untested beacon. | It does, on average. But one beacon in some tens is off along the line that the fix cannot see, and spoils every aircraft of its cell. | In a Mode S fix with an altitude, it gets no credit for the directions that are ruled out. | 13002387 |
| A height from timing alone is as good as its variance. | An echo at one station lifted landed aircraft by 1.4 and 2.5 km, with no residual. | With no altitude, a height needs a fix that is aloft without any one station. | 12000779, 13001679 |

## What each step gained

Fifteen of those draws, chosen for wrong reports or small ellipses, and all tuned on. The fit began to sample more frames between the two groups, so compare within one.

| | wrong in the first 10 s | `ordinary-day` 7101, 60 s | its Mode A/C |
|---|---|---|---|
| Before | 23 | 94.5% | 83.0% |
| A station waits for a fit that has seen its path (not kept) | 8 | | |
| That, and the second to fifth rows above, which were not measured apart | 4 | | |
| The wait replaced by a threat on the new clocks alone | | 94.2% | 82.2% |
| | | | |
| With more frames sampled, and 10000361 added; the threat on all untested stations | 11 | 93.4% | 77.8% |
| No credit for an untested beacon, by itself | 10 | 0.05 less | 0.2 less |
| Ties by aircraft as unweighed, by itself | 7 | 92.6% | 73.8% |
| Both, with six replies to clear a station and [the narrower ellipse](gate-on-risk.md#the-ellipse) (chosen) | 7 | 93.6% | 77.9% |

**That is 3.6 points under 0.4.0, where 1.5 are allowed.** The first group left `peak` 7101 as it was, with 99.96% delivered and 99.3% with a height, for 27.8 s of processor time against 26.7 in one pair of runs on a busy machine.

## What failed

- **Making a new station wait for the next fit.** It changed when fits run, and four tests of the fit then found other stories. The threat changes only the gate.
- **A quarter of the risk for untested beacons** removed none of ten wrong reports. I had guessed that they were near the threshold, but their fault was refuted by a wrong model.
- **No credit for untested beacons in any fix** took 10000087, where only Mode A/C flies, from 56 to 3% delivered. Half of the allowed risk gave 39%, and a quarter 20%.
- **Asking 24 replies of a station** before it is clear of an unweighed beacon failed a pipeline test for silence. Six keep the same draws right.
- **Counting the ellipse's minor axis** in the chance of a miss mended no case. It stays, since the major axis alone gives 13% where the truth is 32%.

## On new draws

402 draws of 15 s from seed 13020001, with under 25 stations and a gross standing fault, had 3 wrong reports among 85,587 in the first 10 s, the worst 218 m off. None missed. Two more causes were found after that:

- **Two echoes among five stations** passed for three other faults, and put heights 160 to 200 m off on seed 3 of `EchoesOnTheOnlyBeaconsPaths…`. One true echo had been adopted at too small a size.
  In a small region the search now also starts from that fault alone, two sizes larger.
- **In 11001604 the solver left out three stations of eight,** and the other five fitted 884 m off. A fix that leaves out several, and more than it has to spare, is in doubt. That costs 20 s of `dense-radio` 0.03 point, and `bad-weather` nothing.

In 13000864 seven of 1,328 reports are still 150 to 230 m off, most while a corrected beacon's cell joins its neighbours.

## How long a Mode A/C track stays in doubt

I had blamed the silence of 10000087 on calibration never seeing Mode A/C. But only some of its fixes were in doubt. Each added up to (400 m)² to a running mean, so one silenced the track for a dozen sound fixes.
The track takes such a fix in full, so some memory is needed. A sound fix now bounds what is left, by its distance from the track and its own error.

| | 10000087 | `ordinary-day` 7101; its Mode A/C | Mode A/C of `corridor-all` 7101 | wrong reports in 13034487 |
|---|---|---|---|---|
| 0.4.0 | 99.7% | 97.2%; 89.1% | 98.99% | |
| Before | 56% | 93.6%; 77.8% | 98.32% | 4 |
| The bound | 98% | 94.6%; 85.7% | 99.12% | 11 |
| Twice the bound (chosen) | 98% | 94.4%; 84.2% | 98.97% | 7 |

The cost was measured with the plain bound, on 422 draws of 90 s from seeds 13030001 and 13033001, each with a faulty site, under 16 stations, and under ten aircraft of which 85% have only Mode A/C.
Delivery rose from 78.3 to 81.3%. The same two draws missed before and after, and only 13034487 had reports over 150 m aside.

Those two, 13034487 and 13030139, had [other causes](errors-by-station.md).

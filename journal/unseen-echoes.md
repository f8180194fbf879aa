# An echo that no residual shows

**The problem.** In odd network 11006678, a coast of eight stations under two aircraft, one aircraft's height was 150 to 192 m low for some 40 s. Its stated bound was 64 to 95 m.

**Wrong guess.** A cable had stepped by 34 m three minutes before, and the fit never found that, so I blamed the step. The cause was faint standing echoes.
Under few aircraft the weather takes up a small error of one station, so no residual shows it. The ellipse allowed for such echoes, and the height did not.

**The choice.** Each timed height allows for 6 m, as one deviation, at the station that it leans on most. A height is given while three deviations are within 150 m, so an echo of 18 m just reaches the promise.
That draw now has a 3-D p95 of 117 m, and 18% of its reports have a height. Only 54% of those are within their stated bound.

## Mode A/C

The allowance was first for Mode S only, because it made one of a pair under a slow radar show late (`SwapWatch/Sidestep.…/4`). Mode A/C heights could be wrong for that.
One aircraft flew at 15 places and heights over 5, 6 and 8 stations with ideal clocks, with and without an encoder. Each station in turn was 18 m late.

| where the allowance counts | heights over 150 m off | the worst | `Sidestep/4` |
|---|---|---|---|
| Nowhere | 442 | 404 m | passes |
| In every timed height | 0 of 4,207 | | fails |
| The same, but not where it tells an altitude from a squawk | 0 of 4,269 | | fails |
| Only in the height that is reported (chosen) | 2 of 4,452 | 152 m | passes |

**A second wrong guess.** I had thought that the pair was late because a vaguer height tells the two codes apart more slowly. The third row shows otherwise.
What matters is the offset from altitude to height, which the track itself follows. So `HeightFilter::hint` leaves the allowance out, and `height` has it.
A Mode A/C height from timing alone is withheld where the allowance would take it over the limit. Its stated error leaves the allowance out.

Odd networks show this rarely. These are 200 draws of at most 120 s from seed 13100001, with `--mode-ac-share 0.7`. Neither program missed in any.

| Mode A/C | delivered | with a height | in the height bound |
|---|---|---|---|
| Before | 86.78% | 36.3% | 99.82% |
| After | 86.78% | 35.0% | 99.95% |

**Not covered.** An echo of over 18 m that the fit does not see, and faint ones at several stations that add up.

## An echo that the story had, and the map did not

Draw 11009333 has five stations and no fault. An airliner 25 km outside them was 153 to 209 m off for 45 reports, with a stated error of 50 to 90 m.
Timing the raw receptions by one beacon showed one station 14 m late in that direction. It stands 8 km from another, so the gain was about 14.

The fit had adopted that echo 10 s before the first wrong report, and so no longer doubted it. But fixes are corrected by the map of echoes, which is learned apart and is slow where few stations are to spare.
Each sector's error is now at least what the map leaves in of an adopted echo.

| | before | after |
|---|---|---|
| Wrong reports in the first 430 s of 11009333 | 45 | 0 |
| Delivered there | 86% | 89% |
| `bad-weather` 8700101, delivered | 99.92% | 99.93% |
| `ordinary-day` 8700101, delivered | 97.15% | 97.14% |

That draw's ellipses still hold only 73% in those 430 s.

**Tests.** `OddNetworks.AnAdoptedEchoThatTheMapLeavesInSpoilsNoReports`, `OddNetworks.AnUnseenErrorAtOneStationSpoilsNoHeights` and `UnseenEcho.*`. `Risk.TheLastingErrorIs…` had to subtract a sound fix's variance from the height's.
A second model checked that by mutation, and found that nothing then bounded that variance. The test now does.

# Reflectors that have a ceiling, and that cover beacons

**Problem.** Two wrong answers had one cause: the fit had no fault that is just what a hill does.

- An echo of low paths was blamed on neighbours, since high aircraft deny an echo of the whole sector: [28 wrong reports](bugs/echo-blamed-on-neighbours.md).
- `bench/odd_networks.py 2009100113 --seconds 120` had 206 wrong reports. A trace of each fit showed why. An echo of 215 m began over two of a corner station's three beacons, and the aircraft behind them.
  The fit's echo covered aircraft or all beacons, and never some. So it moved the *third* beacon by 178 m, which put the station's clock 210 m off. Aircraft outside the arc then took that up in their places, and no reply misfitted.

**Wrong guess.** That with 205 aircraft the echo was plain, and the search had missed it. The true story was not among the candidates at all.

**The model.** An `Arc` has a ceiling in elevation, and may take the beacons inside it.

| how to weigh such arcs | cost |
|---|---|
| A fixed grid, as for plain echoes | Estimated: six to eight times the candidates in every fit, and more faults for each fix. Not built. |
| Each station's exact information matrix, and a search in that | Estimated: 5 ms for each station of a large region. Not built. |
| **Draw the best arc from the residuals, and weigh only that in full** | Nothing at a station with under two gross residuals. Up to six candidates at another. |

The search allows only for the station's own bias, so an echo is a contrast between the paths inside and the rest.
It runs on the residuals as they are, and again as they would be without the story's gross faults. Without the second, a wrong fault that has taken up the misfit would leave nothing to draw from.

**In force.** Strong echoes were rounded to sectors of 15°. They are now a short list beside the map, with their fitted edges and ceiling, so only paths that may lie either side are blurred.

**What is kept.** Replies last 30 minutes. A reflector that three aircraft have proved is weighed in every fit for a year, 500 times as suspect. Keeping its replies instead was rejected: any change of a clock drops them.

**What went, and what stayed.**

| patch | now | by itself |
|---|---|---|
| Any one aircraft may be an exception to an echo. | Deleted. | No wrong report either way in 100 worlds with low echoes; 24,738 right for 24,840. On 15 draws that once missed, 26 wrong either way, and 0.3 point more delivered. |
| An adopted echo, or a delay after a change, stays in doubt in all directions. | Deleted for strong ones. Only untested paths are doubted. | For standing echoes, 1.1% more right reports in 160 worlds, and none wrong. |
| `tested_paths`: a correction counts only where replies have borne it out. | Kept, as the gate's one rule. | A drawn arc stands for all that fit alike, and this is their union. A real skyline is not level. |
| The watch on a track's steps | Kept. | It covers the seconds before any fit. |

**Result.** The worlds have six stations and one beacon. Low aircraft are heard by four, one of which has the echo. "Before" is the same build with the search off. All but the last row were run before the exceptions went.

| | right, before | after | wrong, before | after |
|---|---|---|---|---|
| 40 worlds, 4 aircraft, all under 3° | 2,122 | 2,277 | 0 | 0 |
| 40, 8 aircraft | 4,839 | 4,869 | 0 | 0 |
| 90, 20 aircraft, ceilings of 1 to 3.5° | 29,747 | 30,271 | 15 | 0 |
| 50, under a skyline of 1 to 5° | 7,927 | 7,864 | 5 | 0 |
| 40, a plain sector | 6,590 | 6,883 | 0 | 0 |
| Draw 2009100113, delivered | 47% | 47% | 206 | 2 |

The fit now tells the true story in these worlds: all round, up to 3°, 180 m. 120 further worlds of the first kind have no wrong report, and the one that was blamed on neighbours is mended.
140 new draws of `--focus echo`, half with `--built low-echo`, deliver 87.75% for 87.80%, with one wrong report in both.

**What it withholds.** No more than before, in all. One draw, 3000000122, fell from 93% to 82%: it used to move a sound station by 385 m, and happened to be right.
Draw 900800897, with no beacon and few aircraft, delivers 34 to 39% over six slightly changed runs, for 36 to 42%. That loss is not traced, and its new floor allows for it.

**CPU.** Not timed apart from the other work on the fit. With it, fits cost 85 ms a second on `dense-faults` and 10 on `peak`, for 183 and 24 in 0.6.0. On 100 odd networks they cost 7 for 7.

**Not mended.**

- [The silence of aircraft that four stations hear](bugs/low-echo-silences-low-aircraft.md). With no echo the second row has 7,005. Their paths are untested, and the fix cannot test them. In 2009100113 no reply can test the corner station, so half of the reports wait.
- An echo that no reply or beacon shows still passes at its prior odds, and so does one that a lone aircraft is first heard by.
- The clocks' own suspects have no ceiling.

## A step may be early

`OddNetworks.ATrackThatCoastsThroughDoubtSpoilsNoReport` began to fail as other changes moved its input. It had passed by luck: 0.6.0 is wrong in 2 of 8 slightly changed runs.
An echo begins on a beacon's path, so the station's clock takes it up and its aircraft come *early*. A fix of four stations bent the track, 1.3 s before the fit saw anything. The watch on steps looked only for late ones.

It now suspects early steps too, for 6 s. They show in every aircraft, so the fit takes over, and the end of a passing echo must not silence a track for minutes.
With early suspects that lasted, none of the 8 runs was wrong, where all had been, and they delivered 0.6 point less. **Wrong guesses:** the new weighing of turns in gaps, and the turn watch. Neither changed it.

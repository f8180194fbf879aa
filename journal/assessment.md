# Assessing a recording without its truth

**Problem.** A provider must show a regulator the probability of update, the errors and the outages of real traffic. `wam score` needs a simulator's truth. Replay would tell what the engine
knew, but takes about as long as the engine, works only for the release that made the recording, and lets the engine judge itself.

**Choice.** `wam assess` reads the stored reports, and counts who heard each reply from the receptions, without solving any. The scorer's own code then cuts the due intervals and judges the codes.

## What was tried

The figures are `delivered_pct` beside the scorer's, on 60 s of seed 6102002.

| question | first try | what it gave | kept |
|---|---|---|---|
| Which receptions are a Mode A/C target's? | Any that hold its squawk, within 300 m | 98.24% for 99.93% in `corridor-half`: the scorer counts only intact ones | One code, within 200 m: 99.91% |
| What do the stations' clocks read? | Each against the times of reports | The tie to UTC moves in steps, so `ordinary-day` had a reference for 2,900 reports, and `free-running` for 1,400 | Each against the other stations of one reply: 18,200 and 20,600 |
| Which ADS-B is sound? | Not tried: the reports' own `adsb` | It calls all over 300 m false, which would hide our worst errors | That which fits its own frame's arrival times |

Backlog is saved any time after it was heard, and is the only sign of what was due in an outage. So a first pass finds it and sorts it, on disk if need be.

## Agreement

| run | assessed | scored |
|---|---|---|
| `peak` 6102001, 80 s on three real nodes, two of them paused for 8 s (first try) | 91.56% | 91.68% |
| `corridor-half` | 99.91% | 99.93% |
| `free-running` | 99.98% | 99.95% |
| `late-links` | 99.91% | 99.91% |
| `ordinary-day` | **98.02%** | 96.71% |
| the same, Mode S alone | 97.98% | 97.91% |

## Beyond a track's ends

The aim was half a point, and the ordinary day missed it. The guess was that only a better tracker could find the missing aircraft. But of its 809 missed Mode A/C intervals, 442 lay before an aircraft's
first report, 150 between reports and 12 after the last. Only 205 were of aircraft that were never tracked. So the search now runs on for 30 s along the line of a track's first or last 3 s.

Points above the scorer, in one minute from a cold start:

| beyond the ends | `ordinary-day` 7303 | `corridor-half` 7302 |
|---|---|---|
| no search | 1.35 | 0.04 |
| as wide as between reports | 0.81 | -0.35 |
| the same, for the squawk alone | 1.06 | -0.18 |
| **a fifth of that allowance for turns** | 0.91 | -0.19 |

A wide search takes a neighbour's replies for the target's, so the figure now errs low in a crowd. On new seeds: 0.36 in 150 s of `ordinary-day` (7305), -0.33 in `corridor-all` (7304), and -0.02 at `peak` (7306).
A first minute of the ordinary day still misses the aim.

## Seven new seeds

With the engine of 6236e080, for 60 s from a cold start:

| run | assessed | scored | above | Mode S alone | Mode A/C alone |
|---|---|---|---|---|---|
| `ordinary-day` 27101 | 99.10% | 98.33% | **0.76** | 0.00 | 5.6 |
| 27102 | 98.97% | 98.45% | **0.52** | -0.04 | 4.1 |
| 27103 | 99.10% | 98.53% | **0.57** | -0.03 | 4.6 |
| 27104 | 98.75% | 98.20% | **0.55** | -0.05 | 4.6 |
| 27105 | 99.06% | 98.69% | 0.37 | 0.01 | 2.6 |
| `peak` 27106 | 99.93% | 99.93% | 0.00 | 0.00 | 0.0 |
| `corridor-half` 27107 | 99.89% | 99.92% | -0.03 | 0.00 | -0.3 |

A longer run, 240 s of `ordinary-day` (27108), is 0.41 above. So the first miss was no bad luck, and the start is only part of it.

Each Mode A/C interval that the scorer missed in the five ordinary days was then sought among the assessment's. A report counted as an aircraft's if it lay within 60 m and 150 ft.

| the interval lay | missed | not seen by the assessment |
|---|---|---|
| in an aircraft that had no report | 984 | 984 |
| between its reports | 728 | 334 |
| before its first | 1,039 | 415 |
| after its last | 41 | 25 |

The longest runs in the second row are wingmen, who only seem to have reports because their leader's lie so near. So up to three quarters of the gap is aircraft with no track of their own.
The rest is beyond the search of 30 s along a line, and widening that was tried above.

**Not mended.** To find an aircraft that the engine never found takes a second Mode A/C tracker, and a better one, or it would count garbling as aircraft. A correction fitted to these runs would
be no evidence. The summary now gives Mode S apart, and says that its Mode A/C figure is of those that had a track.

## Time

An hour of the peak should take under a minute. Ten minutes (seed 7307) took 18 to 23 s on four shared cores, which makes about 2 minutes. One minute (27106) now took 2.7 to 3.1 s, and 4.7 to 5.0 s of CPU, on six cores of a
machine with a load of 60. No whole hour was run, nor any on an idle machine, and nothing was tried for speed.

## Free counters

On these, 8% of sound ADS-B was refuted too. That is [mended](bugs/sound-adsb-refuted-on-counters.md).

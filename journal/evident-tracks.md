# Reporting a crowd's aircraft sooner

**Problem.** The target needs 99% in the worst 5 s from a cold start, and the engine alone gave 99.0 to 99.6%, by the seed.

**Method.** The lanes' outputs were recorded, and replayed into calibrator, tiles and publisher. A temporary log of every update and draft was laid beside the truth.
These are the missed Mode A/C slots of `nation-attacked`, seeds 11 and 12, from second 10 to 15, by the furthest that a reply in the slot got. Mode S missed under ten.

| | of 138 |
|---|---|
| drafted, and held by the publisher's probation | 39 |
| taken by a track that was not confirmed, or not 1.2 s old | 30 |
| sure, and held in case the track had crossed to a like aircraft | 15 |
| sure, and held for want of substance | 11 |
| no reply found, or a plot that no track took | 15 |
| a reply that was not sure, or a track that was blind to a turn | 14 |
| sure, but with no draft, mostly as too vague to state; all else | 7; 7 |

Radars' passes came in bunches, 4.7 s apart. An aircraft was found in one bunch, had substance in the next, and passed probation in the third.
Yet most had by then had a reply at nine to twelve stations, within 5 m of where the track foresaw it, and on time for a dated pulse.

**The rule.** Substance and probation guard against phantoms of mixed or reflected receptions. Few of those are on time for the radar. So one such reply makes a track *evident*, and stands for both.
The publisher still waits for a close neighbour that has been silent since the track began, and still keeps one target at one place. Codes wait as before.

| six runs of crowds | missed slots, seconds 10 to 18 | later | changes of id | reports over 150 m off |
|---|---|---|---|---|
| before | 930 | 427 | 14 | 0 |
| two passes with 9 stations and a gain of 8 | 759 | 365 | 14 | 1 |
| two passes with 8, a gain of 6, and an error under 8 m | 663 | 325 | 16 | 1 |
| one reply with 8, a gain of 8, and 8 m | 587 | 311 | 28 | 0 |
| **one reply with 7, a gain of 7, and 10 m** | 512 | 291 | 28 | 0 |

The last two rows also have the [changes to initiation](tiles-per-pass.md). An evident track's course counts as flown on, so that its first silence does not put it in doubt. Before that, a first form had 42 changes of id in nine runs, and with it 26.

**What new seeds showed.** Some first reports were 157 to 406 m off, and an independent tester (a model) found the worst. Their filters were sharp, but they stated errors of about 40 m, for doubts of the height or the fixes. A report that states 20 m is now not evident.

| 12 runs each of `corridor-half` and `corridor-all`, and 6 of `dense-radio`, of 22 to 25 s | before | without that limit | with it |
|---|---|---|---|
| Mode A/C delivered, % | 95.57 | 97.09 | 97.05 |
| worst 5 s of all aircraft, mean, % | 99.27 | 99.51 | 99.49 |
| Mode A/C reports from the start | 129,195 | 137,146 | 136,254 |
| false; over 150 m off; with a wrong code | 0; 0; 7 | 0; 3; 9 | 0; 1; 0 |
| changes of id | 49 | 44 | 33 |

The columns differ by other changes to the engine too, and the limit was chosen after the second had been seen.

**What formations showed.** The merged replies of two close aircraft fit a place between them, and keep the radar's time. On `rare-aircraft` such phantoms became evident, and were reported without codes, 140 to 250 m from the nearer aircraft. A reply with another aircraft within 400 m is now not evident.

| `rare-aircraft`, seed 7, from the start | before the rule | with it | with it switched off | with it narrowed |
|---|---|---|---|---|
| false reports in 8 disturbed runs | 0 | 11 | 0 | 0 |
| in 8 more, run after the change | 0 | 5 | not run | 0 |
| Mode A/C delivered in the first 8, % | 94.13 | 94.85 | 94.26 | 94.65 |

On `nation-attacked`, seed 7, it takes Mode A/C delivery from 97.85 to 97.69%, and the worst 5 s stay at 99.6%. The other figures here are from before it.
One of the 16 runs still has two reports of such a phantom, 170 m off, while the real aircraft was not shown. They are there with the rule switched off too, but not in the build before it, and were not traced.

**The aim was half a point on `nation-attacked`, and this is 0.1 to 0.2:** 99.29 to 99.46% on seed 11, and 99.59 to 99.72% on seed 12, the latter without the limit. It was not measured under a cluster's ramp.
The new reports have no codes yet, so the share of reports with a code falls by 1 to 2.5 points in a corridor's first minute.
On `nation-attacked`, seed 7, that with a squawk went from 87.5 to 87.1% with [the mended codes](codes-that-a-search-keeps-alive.md), to 86.7% with this, and to 86.1% with later changes to the whole engine, which are not told apart.

## What failed

| trial | result |
|---|---|
| Two passes within 2 s of each other | Two fifths of the gain were lost. |
| A velocity known to 12 m/s | No fewer changes of id. Those are of aircraft that were shown once, and lost before the next bunch. |
| Reporting a search's reply up to 0.25 s late, not 0.45 | The oldest report fell in one run of six, and not on `nation-attacked`. |

**What stands in the way.** What is still missed is spread thinly: tracks that are not yet confirmed, passes with under seven stations, and aircraft far from the crowd, for which no pulse is dated.

# Accuracy of 0.5.0

This is the manual's page as it stood for 0.5.0, kept for its figures. [The manual](../docs/accuracy.md) has the present ones.

These figures are from simulated traffic, solved by commit 0206dd97 unless another is named. Nothing was tuned on the seeds, and each has its own map.
[Scoring](../docs/scoring.md) defines the figures. Targets are in brackets, and **a miss is in bold**. Runs last 60 s, and use `wam solve`, so ages leave out the cluster.

    bench/accuracy.py peak corridor-half corridor-all ordinary-day --seed 8700001 --seeds 5
    bench/accuracy.py dense-radio late-links clock-faults bad-weather transponder-faults \
        nation:8700001@30 --seed 8700001 --seeds 3
    bench/accuracy.py bench/scenarios/formations.toml --seconds 120 --seed 8700001 --seeds 15

## Positions

Each figure is that of the worst seed. Other maps can be harder than these few.

| scenario | delivered | of Mode S | of Mode A/C | horizontal p95 | 3-D p95 (60 m) | with a height (95%) |
|---|---|---|---|---|---|---|
| `peak` | 99.96% (99.9) | 99.97% (99.5) | 99.54% (99.5) | 7.3 m (10) | 24 m | 99.1% |
| `corridor-half` | 99.64% | 99.93% (99.8) | **97.25%** (98.5) | 7.6 m (10) | 27 m | 98.6% |
| `corridor-all` | 99.45% | 99.98% | 96.07% | 8.2 m | 30 m | 97.6% |
| `ordinary-day` | 96.15% | 97.71% | **85.72%** (98) | 17.5 m | 33 m | **91.1%** |
| `dense-radio` | 99.60% | 99.99% | **95.68%** (99.5) | 8.1 m | 32 m | 98.5% |
| `late-links` | 99.75% (99.5) | 99.86% | 98.75% | 9.5 m (12) | 26 m | 98.6% |
| `clock-faults` | **99.40%** (99.5) | 99.49% | 98.57% | 9.1 m (15) | 26 m | 98.7% |
| `bad-weather` | **99.72%** (99.9) | 99.85% | 98.56% | 10.9 m (12) | 46 m | **93.8%** |
| `transponder-faults` | 99.84% | 99.98% | 98.63% | 7.1 m | 26 m | **94.9%** |
| `nation` | 99.59% | 100.00% | 95.83% | 9.1 m | 31 m | 99.0% |

Inside the corridor, the horizontal p95 is 8.8 m (10) for `corridor-half` and 11.9 m (20) for `corridor-all`. The latter delivers **91.8%** (95) there, where 0.4.0 delivers 94.7%.
At `peak` the first report of a Mode S aircraft has a p95 of 0.85 s (1). The oldest report of any run is 1.1 s (1.5) old, and 2 reports in all are over 150 m off. `formations` has 22 more.

Mode A/C misses updates where its replies are [garbled](../docs/mode-ac.md#limits): in a crowded corridor, and in the formations, stacks and thermals of an ordinary day. In `formations` it delivers 63 to 78%.

## The price in silence

[The gate on risk](../docs/tracking.md#the-gate-on-risk) withholds what one fault could have spoilt, and Mode A/C tracks wait where aircraft could be confused.
The same runs were solved by 0.4.0 (commit 5c9731b), with `--wam`. Shares are means of the seeds, and losses and their limits are in points.

|  | limit | delivered | 0.4.0 | loss | of Mode A/C | 0.4.0 | loss |
|---|---|---|---|---|---|---|---|
| `peak` | 0.3 | 99.97% | 99.98% | 0.01 | 99.79% | 99.83% | 0.04 |
| `corridor-half` | 0.3 | 99.86% | 99.91% | 0.06 | 98.78% | 99.19% | **0.41** |
| `corridor-all` | 0.3 | 99.80% | 99.87% | 0.07 | 98.50% | 98.98% | **0.48** |
| `nation` | 0.3 | 99.59% | 99.65% | 0.06 | 95.83% | 96.47% | **0.64** |
| `ordinary-day` | 1.5 | 97.66% | 98.08% | 0.42 | 89.39% | 90.75% | 1.36 |
| odd networks (046efeda) | 3 | 90.15% | 93.99% | **3.84** | 87.98% | 91.49% | **3.50** |

Fewer reports have a height too: 99.2% at `peak` (95), for 0.4.0's 99.99%. On `ordinary-day` it is 94.8% for 99.0%, and on odd networks 41% for 53%.

## False reports

A false report is a second target, of no aircraft, or over 1 km off. The target is at most 1 in 10 million, and never twice running on one aircraft.
**That rate is not shown to be met,** since the runs are too few.

|  | runs | reports | of Mode A/C | false | in 10 million, at most, with 95% confidence |
|---|---|---|---|---|---|
| the ten scenarios | 36 | 2,185,173 | 286,274 | 0 | 14 |
| `formations`, 120 s | 15 | 613,225 | 116,279 | 0 | 48 |
| odd networks from 11010001 | 1,000 | 2,665,685 | 535,823 | 0 | 11 |

[65 more runs](sums-and-merges.md#on-new-seeds), most of garbled traffic, had none in 3.1 million at commit 6889bb11.
`bench/accuracy.py --known` repeats each run that [once had one](bugs/false-mode-ac-targets.md).
On the second generator's traffic, a Mode S aircraft can [have a Mode A/C id until it is placed](bugs/garbled-address-shown-as-mode-ac.md).

## Mode A/C

These are means of the seeds, but the first report is that of the median seed.

| scenario | with a squawk | with an altitude | wrong squawks (0.01%) | wrong altitudes (0.01%) | id changes an aircraft-hour (1) | first report, p95 (5 s) |
|---|---|---|---|---|---|---|
| `peak` | 96.8% | 98.3% | 0 | 0 | 0.05 | 4.5 s |
| `corridor-half` | 91.7% | 92.7% | 0 | 0 | 0.41 | **5.5 s** |
| `corridor-all` | 86.6% | 86.7% | 0 | 0 | 0.86 | **6.1 s** |
| `ordinary-day` | 88.4% | 88.5% | 0 | 0 | 0.43 | 4.7 s |
| `dense-radio` | 85.2% | 83.1% | 0 | 0 | 0.20 | **6.5 s** |
| `transponder-faults` | 92.7% | 92.4% | 0 | 0 | 0.00 | 4.2 s |
| `nation` | 86.7% | 84.1% | 0 | 0 | 0.17 | **5.5 s** |
| `formations` | 68.4% | 69.9% | 0.004% | 0.002% | **6.75** | **8.7 s** |

A track needs two or three passes of a radar, and is [held back](../docs/mode-ac.md) while it could be a neighbour's double. A run has 10 to 20 new aircraft, so its p95 is about the slowest.
On `ordinary-day`, 1.8% of these reports list a station that did not hear the reply, and [more do in a garbled corridor](../docs/mode-ac.md#limits).

## Stated errors

The ellipse should hold 93 to 98% of reports, and the height bound at least 95%. The first is the range over the seeds, and the second the worst seed.

| scenario | in the ellipse | of Mode A/C | in the height bound |
|---|---|---|---|
| `peak` | 97.2 to 97.8% | **98.1** to **98.8%** | 99.9% |
| `corridor-half` | 96.6 to 98.0% | 97.0 to **99.0%** | 99.9% |
| `corridor-all` | 96.9 to **98.2%** | 96.2 to **98.9%** | 99.9% |
| `ordinary-day` | 97.9 to **99.2%** | 98.0 to **99.2%** | 99.9% |
| `dense-radio` | 95.8 to 96.8% | 98.0 to **98.3%** | 99.9% |
| `late-links` | 97.1 to 97.6% | 98.0 to **98.7%** | 99.9% |
| `clock-faults` | 96.8 to 97.7% | 97.6 to **98.8%** | 99.8% |
| `bad-weather` | 95.5 to 97.3% | 96.0 to 97.8% | 98.3% |
| `transponder-faults` | 97.6 to **98.1%** | **98.2** to **98.7%** | 99.7% |
| `nation` | 94.1% | 97.9% | 99.8% |

Each miss here is of an ellipse that is too wide. In `formations`, Mode A/C's hold as little as **90.4%**. With few beacons or faulty sites [the range is wider](../docs/promises.md#four-stations-fresh-calibration-150-m).

## Odd networks

    bench/odd_networks.py --seed 11010001 --draws 1000
    bench/odd_networks.py --seed 11009001 --draws 1000 --against WAM_0.4.0

Each draw has 5 to 220 stations, spread out, along a line or on the highest ground, and 1 to 300 aircraft, mixed or all low. Its clocks are disciplined, crystals, counters
or a mixture, with steps and reboots, and half of the draws have stray stamps. Six in seven have one faulty station, beacon or transponder, from the start or from mid-run.
A draw lasts 60 to 600 s, and one in 25 an hour or two. `--focus` draws only one kind that is otherwise rare; `--help` lists them.
From seed 2000000000 the draws mix those kinds in, with GNSS and free clocks too, and a third have stops of the whole cluster for 3 to 20 s.

A draw misses if a class is over 150 m at the 95th percentile, horizontally or in 3-D, or if a Mode S report is over 1 km off.
It also misses if over 0.5% of its reports, or four in a row of one aircraft, are over 150 m off. It is judged with and without its first 10 s.
So does one that breaks another of [the scorer's promises](../docs/scoring.md#promises). Those that deliver under half are counted apart, as silent. The target is no miss and no silent draw.

The set from 11010001 has no miss, and delivers 90.6%. Four of its reports are over 150 m off, or seven with the first 10 s. The ellipse holds 96.7%, and under 85% in 10 draws (10).
Of its 723 draws with a faulty site, **45** deliver under half.

The comparison with 0.4.0 is of the set from 11009001, solved by commit 046efeda. Both its misses are mended.

| kind | draws | draws that miss | 0.4.0 | delivered | 0.4.0 | in the ellipse, pooled |
|---|---|---|---|---|---|---|
| all | 1,000 | 2 | 40 | 90.2% | 94.0% | 96.7% |
| faulty: none | 133 | 1 | 0 | 92.3% | 96.4% | 96.4% |
| faulty: transponder | 132 | 0 | 0 | 87.3% | 94.4% | 97.3% |
| faulty: station | 280 | 0 | 13 | 88.9% | 91.8% | 96.7% |
| faulty: beacon | 155 | 0 | 4 | 91.7% | 94.3% | 96.8% |
| faulty: mid-run | 300 | 1 | 23 | 90.8% | 94.7% | 96.4% |
| stations: 5 to 7 | 120 | 1 | 15 | 76.4% | 89.4% | 96.1% |
| stations: from 20 | 623 | 1 | 13 | 91.5% | 94.1% | 96.6% |
| aircraft: 1 to 3 | 266 | 1 | 11 | 82.1% | 91.9% | 96.6% |
| time: over an hour | 43 | 1 | 6 | 76.9% | 95.4% | 95.9% |

In all, 54 of 2.7 million reports were over 150 m off, and none was over 1 km. 0.4.0 had 2,653 and 13.
Each kind of draw pools to between 95.9 and 97.6% in the ellipse (93 to 98). It holds under 85% in 7 draws (10), and 0.4.0's in 60.

Of 735 draws with a faulty site, **40** deliver under half of their due updates, where 0.4.0 has 26. So do 18 of the other 265, for 5.
Where stations are picked from a larger map, a reply counts as due if five of them made a frame of it, even a garbled one. So the shares are low for both programs.
[The journal](bugs/odd-networks.md) has every set, and most had a miss. `--known` repeats 137 draws that once missed, and none does now.

## On real arrival times

The solver alone has been [run on LocaRDS](../docs/tracking.md#measured), and meets its targets there: 80% answered,
a median of 50 m, and at most 0.5% over 2 km. The whole engine, [with no beacon](../docs/time-sources.md), delivers **71%** (80) there.

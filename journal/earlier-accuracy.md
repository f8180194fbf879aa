# Accuracy before 0.5.0's last changes

This is the manual's page as it stood until 0.5.0, kept for its figures. Each section names its engine. [The manual](../docs/accuracy.md) has the present ones.

These figures are from simulated traffic, with the engine of release 0.3.0 (commit aa5e1a0): nine scenarios, each run for 60 s on
seeds 860001 to 860010. 0.4.0 has fewer false reports, and [delivers fewer of Mode A/C](../CHANGELOG.md). Nothing was tuned on them, and each seed has its own map. [Scoring](../docs/scoring.md) defines the figures.

    bench/accuracy.py peak corridor-half corridor-all dense-radio late-links clock-faults bad-weather \
        ordinary-day transponder-faults --seed 860001 --seeds 10 --json runs.jsonl

Each figure is that of the worst seed, unless it says otherwise. The target is in brackets, and **a miss is in
bold**. `runs.jsonl` has each class of each run. The runs use `wam solve`, so ages leave out the cluster.
[The journal](one-model.md#the-release-against-020) compares five of the scenarios with 0.2.0.

## Positions

| scenario | delivered | on the median seed | of Mode S | of Mode A/C | horizontal p95 |
|---|---|---|---|---|---|
| `peak` | 99.96% (99.9) | 99.98% | 99.99% (99.5) | 99.63% (99.5) | 7.0 m (10) |
| `corridor-half` | 99.93% | 99.97% | 99.99% (99.8) | 99.29% (98.5) | 7.6 m, and 9.8 m in the corridor (10) |
| `corridor-all` | 99.89%, and 98.47% in the corridor (95) | 99.77% in the corridor | 99.99% | 99.17% | 7.7 m, and 11.0 m in the corridor (20) |
| `dense-radio` | 99.62% | 99.80%; Mode A/C 97.8% | 99.99% | **95.86%** (99.5) | 8.3 m |
| `late-links` | 99.84% (99.5) | 99.93% | 99.92% | 98.98% | 9.0 m (12) |
| `clock-faults` | 99.95% (99.5) | 99.97% | 99.98% | 99.62% | 7.9 m (15) |
| `bad-weather` | 99.93% (99.9) | 99.97% | 99.99% | 99.37% | 8.9 m (12) |
| `ordinary-day` | 98.67% | 98.97%; Mode A/C 94.8% | 99.33% | **91.88%** (98) | 17.0 m |
| `transponder-faults` | 99.70% | 99.95% | 99.80% | 98.73% | 7.0 m |

| scenario | 3-D p95 (60 m) | with a height (95%) | delivered, for four stations | oldest report (1.5 s) |
|---|---|---|---|---|
| `peak` | 23.8 m | 99.93% | 99.96% (97.9) | 0.31 s |
| `corridor-half` | 26.1 m | 99.92% | Mode S 99.99% (97.8), Mode A/C 99.04% (96.5) | 0.43 s |
| `corridor-all` | 30.6 m | 99.69% | 98.11% in the corridor (95) | 0.40 s |
| `dense-radio` | 34.6 m | 99.05% | 99.15% | 0.60 s |
| `late-links` | 25.0 m | 99.88% | 99.76% (97.5) | 1.10 s |
| `clock-faults` | 24.4 m | 99.93% | 99.86% (97.5) | 0.46 s |
| `bad-weather` | 35.3 m | 99.76% | 99.93% (97.9) | 0.32 s |
| `ordinary-day` | 35.4 m | 99.21% | 98.45% | 0.45 s |
| `transponder-faults` | 24.4 m | 96.97% | 99.69% | 0.36 s |

At `peak` the first report of a Mode S aircraft has a p95 of 0.63 s (1 s). Late links add at most 13 ms to the median age (20 ms).

**Some maps are harder than these ten.** Seed 21003 is one, and the tracker was tuned on it:

| scenario | delivered | of Mode S | of Mode A/C | in the corridor | horizontal p95 |
|---|---|---|---|---|---|
| `peak` | **99.50%** | 99.52% | **99.32%** | | 8.9 m |
| `corridor-half` | 99.55% | **99.60%** | 99.10% | 99.6% | **10.6 m**, and **16.5 m** in the corridor |
| `corridor-all` | 99.51% | 99.59% | 98.87% | 98.7% | 10.5 m, and 17.0 m in the corridor |

Among the seeds of `--known`, Mode A/C falls to **98.0%** in `corridor-half` (312), and to **86.2%** on `ordinary-day` (72004), where all aircraft together get 95.5%.

## False reports

The target is at most 1 in 10 million, and never twice running on one aircraft.

**The rate is not shown to be met.** 116 runs of `formations`, of 120 s on new seeds from 3300001, had one second target in 4,748,247 reports: **2.1** in 10 million, and at most 10 with 95% confidence.
Mode A/C delivery was 72.2%. To repeat one:

    bench/accuracy.py bench/scenarios/formations.toml:3300039@120

The other scenarios are measured without the [rule for a new id within 200 m](../docs/tracking.md#probation), on seeds from 2600001. Runs last 60 s unless the table says otherwise.

| scenario | runs | reports | second targets | in 10 million | at most, with 95% confidence | Mode A/C delivered, mean | wrong squawks; altitudes, mean | first Mode A/C report, p95 on the median seed |
|---|---|---|---|---|---|---|---|---|
| `formations`, 120 s | 232 | 9,458,459 | 7 | **7.4** | 14 | 72.6% | 0.052%; 0.090% | 2.9 s |
| `ordinary-day` | 14 | 814,173 | 1 | **12.3** | 58 | 92.4% | 0.013%; 0.004% | 5.3 s |
| `corridor-half` | 5 | 345,507 | 0 | 0 | 86 | 99.0% | 0; 0 | 5.7 s |
| `corridor-all` | 4 | 260,305 | 0 | 0 | 114 | 99.4% | 0; 0.003% | 5.4 s |
| `dense-900` | 5 | 138,964 | 0 | 0 | 214 | 96.9% | 0; 0.006% | 6.4 s |
| all | 260 | 11,017,408 | 8 | **7.3** | 13 |  |  |  |

No report was of no aircraft, or over 1 km off. In `formations` each second target was the only report of its id, and lay within 25 m of an aircraft that flew within 170 m of another. On the ordinary day a track outlived its aircraft by one report.
[The journal](bugs/false-mode-ac-targets.md) gives their causes, and what the rules against them cost.

`bench/accuracy.py --known` repeats the runs that once gave a false report. It expects some to fail still, and exits 1 if those are not the ones that do, or if one has more second targets than it had. They are of the second generator, in which a Mode S aircraft
[has a Mode A/C id until it is placed](bugs/garbled-address-shown-as-mode-ac.md). That is far more frequent there: `dense_radio` 860001 has 2 such reports.

## Mode A/C

| scenario | id changes for each aircraft-hour (1); mean | first report, p95 (5 s); median seed |
|---|---|---|
| `peak` | 0.24; 0.02 | **26 s**; 3.9 s |
| `corridor-half` | 0.16; 0.03 | **21 s**; 3.7 s |
| `corridor-all` | 0.44; 0.27 | **6.5 s**; 3.5 s |
| `dense-radio` | 0.20; 0.06 | **19 s**; 4.9 s |
| `late-links` | 0 | **17 s**; 4.2 s |
| `clock-faults` | 0.24; 0.02 | **21 s**; 3.9 s |
| `bad-weather` | 0.24; 0.02 | **19 s**; 4.1 s |
| `ordinary-day` | 0.69; 0.27 | **8.2 s**; 3.5 s |
| `transponder-faults` | 0 | **21 s**; 4.2 s |

Codes are of commit fba254ed, by `bench/accuracy.py SCENARIO --seed S --seeds N`, pooled over the runs. The target for each is 0.01% wrong.

| scenario | S, N | reports | wrong squawks | wrong altitudes | with a squawk | with an altitude |
|---|---|---|---|---|---|---|
| `peak` | 6103501, 1 | 5,414 | 0 | 0 | 99.3% | 99.0% |
| `corridor-half` | 6103201, 1 | 12,359 | 0 | 0 | 93.6% | 97.1% |
| `corridor-all` | 6103211, 3 | 43,650 | 0 | 1 | 84.4% | 92.1% |
| `dense-900` | 6103301, 4 | 16,280 | 0 | **19**, of one track that the present engine gets right | 79.9% | 83.3% |
| `ordinary-day` | 6103101, 1 | 6,622 | 0 | 0 | 90.3% | 90.9% |
| `formations`, 120 s | 6103001, 2 | 15,392 | 0 | 1 | 69.5% | 83.2% |

On `ordinary-day`, 1.5 to 2.5% of them list a
station that did not hear the reply, and [more do in a garbled corridor](../docs/mode-ac.md#limits). The worst of 30 other ordinary days had **1.58** id
changes for each aircraft-hour.

## Stated errors

The range over the ten seeds. The ellipse should hold 93 to 98% of reports, and the height bound at least 95%.

| scenario | in the ellipse | of Mode A/C | in the height bound, worst seed |
|---|---|---|---|
| `peak` | 96.1 to 97.0% | 97.6 to **98.5%** | 99.8% |
| `corridor-half` | 96.7 to 97.2% | 97.4 to **98.2%** | 99.6% |
| `corridor-all` | 96.1 to 97.1% | 96.2 to 97.8% | 99.5% |
| `dense-radio` | **89.9** to 94.3% | 96.9 to **98.1%** | 99.0% |
| `late-links` | 96.2 to 97.0% | 97.4 to **98.8%** | 99.9% |
| `clock-faults` | 95.0 to 96.9% | 95.6 to **98.7%** | 99.7% |
| `bad-weather` | 97.2 to 97.8% | 97.5 to **98.6%** | 98.4%; Mode A/C **94.0%** |
| `ordinary-day` | 97.2 to **99.1%** | 97.1 to **99.1%** | 99.8% |
| `transponder-faults` | 96.4 to 97.1% | 97.3 to **98.7%** | 99.1% |

With few beacons or faulty sites [the range is wider](../docs/promises.md#four-stations-fresh-calibration-150-m).
[Tracking](../docs/tracking.md#measured) has the figures for faulty transponders.

## Why the misses

| miss | cause |
|---|---|
| Mode A/C with dense radio: share and codes | Nearly every reception in the corridor is [garbled](../docs/mode-ac.md#limits). Two thirds of the missed updates had a reply, but [the track or the reply was not sure enough](choosing-leftovers.md#what-is-still-missed). |
| Mode A/C on `ordinary-day`: share, codes and ids | Formations, stacks and thermals garble each other steadily. |
| False reports | A track drifts onto a wingman, outlives its aircraft by one reply, or begins from the replies of others. |
| First Mode A/C report | A track needs two or three passes of a radar. One that flies within about 100 m of a Mode S aircraft at its level, which the simulator allows, is [held back](../docs/mode-ac.md) as a possible double. A run has 10 to 20 new aircraft, so its p95 is about the slowest. |
| Seed 21003, Mode S | Most of its lost slots are refused because the position's predicted error is too large. |

The others were not traced. Among them, Mode S ellipses are too small with dense radio.

## Odd networks

    bench/odd_networks.py --seed 11007001 --draws 1000

Each draw has 5 to 220 stations, spread out, along a straight line or on the highest ground, and 1 to 300 aircraft, mixed or all low. Its clocks are disciplined, crystals, counters
or a mixture, with steps and reboots, and half of the draws have stray stamps. Six in seven have one faulty station, beacon or transponder, from the start or from mid-run. A draw lasts 60 to 600 s, the quiet ones
longer, and one in 25 lasts an hour or two. These 1,000 were solved by commit 97f8b126, with nothing tuned on them.

A draw misses if a class is over 150 m at the 95th percentile, horizontally or in 3-D; if a Mode S report is over 1 km off; or if over 0.5% of its reports, or four in a row of one aircraft, are over 150 m off.
None missed, though each earlier set had some. The delivered share is the mean of the draws. 0.4.0's figures are of another 1,000, from seed 10000001.

| kind | draws | draws that miss | 0.4.0 | delivered | 0.4.0 | in the ellipse, pooled (93 to 98%) |
|---|---|---|---|---|---|---|
| all | 1,000 | 0 | 47 | 90.8% | 93.8% | 96.8% |
| faulty: none | 138 | 0 | 0 | 93.3% | 95.0% | 96.7% |
| faulty: transponder | 160 | 0 | 1 | 91.6% | 96.4% | 97.3% |
| faulty: station | 280 | 0 | 11 | 88.0% | 91.3% | 96.9% |
| faulty: beacon | 140 | 0 | 11 | 92.1% | 95.0% | 97.0% |
| faulty: from mid-run | 282 | 0 | 24 | 91.1% | 94.2% | 96.3% |
| stations: 5 to 7 | 128 | 0 | 19 | 79.7% | 88.6% | 96.9% |
| stations: 8 to 19 | 258 | 0 | 11 | 93.0% | 95.3% | 96.7% |
| stations: from 20 | 614 | 0 | 17 | 92.2% | 94.1% | 96.8% |
| sky: low | 359 | 0 | 10 | 88.4% | 91.1% | 97.7% |
| aircraft: 1 to 3 | 267 | 0 | 13 | 85.6% | 91.8% | 96.8% |

The ellipse holds under 85% in 8 draws (at most 10). With disciplined clocks it is a little too wide, and holds **98.2%**.
[The journal](bugs/odd-networks.md) has every set.

[The gate on risk](../docs/tracking.md#the-gate-on-risk) buys this with silence. On seed 7101, for 60 s:

| scenario | delivered | 0.4.0 | of Mode A/C | 0.4.0 | with a height |
|---|---|---|---|---|---|
| `peak` | 99.95% | 99.96% | 99.51% | 99.59% | 99.3% |
| `corridor-half` | 99.80% | 99.90% | 98.93% | 99.16% | 98.9% |
| `corridor-all` | 99.85% | 99.87% | 98.86% | 98.99% | 98.8% |
| `ordinary-day` | 96.50% | 97.23% | 87.45% | 89.12% | 93.6% |

The shares leave out the first 10 s, and a draw also misses if it does so with them. Where stations are picked from a larger map, a reply
counts as due if five of them made a frame of it, even a garbled one, so the shares are low for both programs.

## On a second generator's traffic

    /usr/bin/python3 tests/second_world/campaign.py build/wam --seed 860001

[The second generator](../docs/testing.md#the-second-generator) has 31 scenarios of 40 s. In this run, by its own scorer, 25 delivered at least
99.5%. These are the other six, and two that missed a target for height:

| scenario | delivered | of Mode S | of Mode A/C | horizontal p95 | 3-D p95 | with a height | second targets |
|---|---|---|---|---|---|---|---|
| `dense_radio` | **95.92%** | 94.90% | 99.84% | 7.5 m | 35.7 m | 98.9% | **7** in 9,803 reports |
| `corridor_radars` | **95.96%** | 99.62% | 94.08% | 10.3 m | 28.7 m | 99.7% | 0 |
| `corridor_staggered` | 97.36% | 99.52% | 96.26% | 9.6 m | 33.0 m | 99.7% | 0 |
| `corridor_wide_beams` | 97.65% | 96.68% | 99.51% | 8.2 m | 28.6 m | 99.4% | 0 |
| `corridor_half` | 98.25% | 97.80% | 99.09% | 8.9 m | 26.9 m | 98.5% | **1** in 10,078 |
| `corridor_narrow` | 99.07% | 99.98% | 97.69% | 8.0 m | 24.5 m | 100% | 0 |
| `weather_low` | 100% | 100% | 100% | 6.9 m | **68.1 m** | 100% | 0 |
| `no_altitudes` | 99.99% | 100% | 99.95% | 10.6 m | 50.7 m | **56.1%** | 0 |

No other scenario had a false report. Horizontal p95 ranged from 4.5 to 15.4 m, and was over 10 m in eight scenarios. The command exits 1, for
the second targets and the shares under 97%. The seven in `dense_radio` are Mode S aircraft shown under a Mode A/C id.
`wam score` counts none of the eight; [the scorers differ](../docs/testing.md#the-second-generator).
In `no_altitudes` no aircraft sends an altitude, and timing cannot give the low ones a height.

## On real arrival times

The solver alone has been [run on LocaRDS](../docs/tracking.md#measured), and meets its targets there: 80% answered,
a median of 50 m, and at most 0.5% over 2 km. The whole engine has not been scored on real traffic.

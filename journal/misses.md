# Targets that 0.7.0 misses

The release set out to hold a nation's traffic on three small machines a centre, with an engine three times cheaper, to give right answers on networks as they are really built, and to equip an operator of a large cluster.
This is each target of those that was missed or not shown. Ratios are to 0.6.0. The lists of [0.5.0](misses-0.5.0.md) and [0.3.0](misses-0.3.0.md) are apart.

## The target

| target | figure | cause |
|---|---|---|
| Two centres of three: 99% in the worst 5 s, no report over 750 ms old, all acknowledged | 76.9, 75.3 and 94.0%; 1,282, 1,791 and 1,110 ms; 76, 72 and 83% | [One survivor was much the slower](where-the-time-goes-0.7.0.md), and there is too little slack. [No run of any build](the-target-in-0.7.0.md) met all three. |
| They break no promise | 98 late reports in one of those runs | [A change of centre](bugs/late-at-a-change-of-centre.md). |
| Two centres of six: 98%, no report over 1 s old, export and replay match | 1,044 ms. The rest is met, in one run. | A host took 1.8 cores from a voter. |

## Overload

| target | figure | cause |
|---|---|---|
| With a quarter of the cores, no silence of 1.5 s | Silent while it lasts. Not measured on the last build. | Calibration and the sockets alone take 28%. |
| No late report | One, by 14 ms, with 28% of the cores | [Two publishers that stall](overdue-ticks.md). |
| Delivery is whole within 5 s of getting the cores back | 95% in the worst run | Not traced. |
| The known issues on overload are closed or measured anew | [Most remain](../docs/known-issues.md#short-of-processors-or-links). | |

## The engine

[The final timing](against-0.6.0.md#the-final-timing-a81f41e2) has every row. Its host flattered the new build somewhat.

| target | figure | cause |
|---|---|---|
| `nation` and `nation-attacked` 0.33; the first 10 s of `nation` 0.3 | 0.37 and 0.36; 0.35 | [Lanes](lanes-on-avx2.md) and [tiles](tiles-per-pass.md) still handle every reception. |
| `continent` 0.5; the peak and `three-corridors` 0.6 | 0.67; 0.64 | Sparse networks have little surplus to drop. [A later mend](one-region-and-a-deep-low.md) made the last two a few percent dearer, and was not timed. |
| No step over 10 ms in 99 ticks of 100, or over 50 ms ever | 19 and 68 ms | The corridor's tile, mostly. |
| No survey or layout costs over twice what sound beacons do | Rough surveys with echoes cost 3.1 times. | The fits. |
| No more lines or constants | About 7,000 more lines, tests apart. Constants were not counted. | |
| No worse answers | [Ten of 466 figures](paired-comparison.md#the-account-at-the-release) are worse. So is [Mode A/C delivery in formations](accuracy-0.7.0.md), by 0.4 point. | Not traced. |
| The comparison takes three minutes | Some 30 for a new seed, on a busy machine | It runs the old build four times. |

`wam solve` still takes 1.3 to 1.5 times the CPU of [the baseline](baseline.md) on the baseline's own traffic.

## Scale

| target | figure | cause |
|---|---|---|
| Regions of calibration run as units | Not built. | [Every node calibrates every clock](clocks-on-threads.md). |
| Live CPU: `nation` 0.35; `continent` on 24 nodes 0.35; the peak 0.55 | 0.36; 0.76 for each reception; 0.70 | One run of `continent` fell behind on a busy host, and broke a promise whose name was not kept. |
| The largest node on `nation` takes 0.8 GB | 0.98 | [The engine and the lanes' results](node-memory.md). |
| Seal to published on `nation`, slowest 1%, 100 ms | Not measured on one machine. On three separate ones an earlier build took 96. | |
| `nation` is held on 3 machines, and `headroom` on 9 | Not shown: [one run each](the-target-in-0.7.0.md#other-loads-at-one-centre), of an earlier build. On nine, traffic was put off. | |
| 5,000 `gnss` stations are held on 24; 1.7 times the load for each doubling | 85 and 55% in the worst 5 s, with one second target. The doublings were not measured. | [The calibrator](twelve-and-24-machines.md). |
| The load generator is five times cheaper | Three times | Hosts also starved a sender in many runs. |
| 10,000 new seeds pass | They do, with the release's cluster code and an earlier engine. 2,300 more ran on a81f41e2's. | Most have a small network, which has no ramp. |

## Real networks

| target | figure | cause |
|---|---|---|
| 2,000 new draws have no miss by wrong reports | Three, with 66 wrong reports in all. 0.6.0 has 1,343. Four misses are new. | [Not traced](odd-misses.md). The draws ran before the last change to the fit's regions. |
| They deliver 92%; under one faultless draw in 50 delivers less than half | 82.3%; one in eight | The gate withholds what it cannot test. |
| Added receivers never cost a point | They do in one network of four. | |
| LocaRDS fills 85% of the slots, or 75% on the fixed grid | 73 to 75%; 64% | [Far stations whose clocks no reply tests](real-times-slot-by-slot.md). |
| Far airliners leave the verdict fit | [Rarer, and still open](bugs/far-aircraft-degrade-the-verdict.md) | |

## Operating

| target | figure | cause |
|---|---|---|
| `explain` and `archive` are within three times their floor | On `nation` 1.4, and 2.5 to 3.2. On `continent` both take six times. For Mode A/C, `explain` is a whole replay. | [The commands' times](command-times.md). Those that change the membership were not timed. |
| `wam size` is within 25% | So it is at the peak and on `dense-radio`. For `nation` it gave 9.5 cores and 2.1 GB a node on one machine, where another ran it in 5.9 and 1.0. | Not compared on one machine. |
| The guide is followed from the packages | [It was](guide-check.md), with a stand-in for systemd and without apt. | |

## Tests

| target | figure | cause |
|---|---|---|
| CI takes 25 minutes from cold | 27 to 39 | The sanitizers and lint. |
| No test is eased | The floors of draws 900800897 and 15330137 stay lower. One seed of the far airliners' `KnownBug` was replaced, and not mended. `StationsThatReturnCost…` is looser on delay. `PutBack.AVotersDisk…` passes by its seed, and has a `KnownBug` beside it. | [Every changed test](changed-tests-0.7.0.md) has an independent reading. |
| The independent check keeps every promise at full size | 31 of 32. A wiped node had refilled 94% after 414 s, so the run ended without the all-clear. Reports were up to 1,224 ms old. | [Refills run at 10 MB/s](independent-check.md#ten-minutes-at-full-size), which is not traced. That check and the hour ran before the last change to the fit's regions. |
| Each known issue has a test | Those whose row says "None" have none. | Most need a full load, or were seen once. |
| The earlier testers' scripts pass | [Three of 255 fail](independent-check.md#the-customers-scripts-at-the-release), as with 0.6.0, and some cannot run. 26 were not run again. `flapping_site` passed by 52 ms, and has failed by 11. | |

# What the clocks' suspects may cost

**Problem.** A region of clocks follows the place and 24 arcs of echo of each station that nothing has acquitted ([why](bugs/clocks-learn-a-lasting-error.md)). Only replies that seven stations heard acquitted one.
So a network with six hearers, or under a thin sky, followed 1,700 numbers in each region for ever, even where beacons timed every station. Each was a vector of doubles in a struct of its own.
They were weighed twice every 200 ms, copied into a new list for each tick's context, and all looked at for every fix. Declaring stations `gnss` cost 4 to 13 times the CPU, and a node took 6 GB
(`gnss_stations_cost_sixfold`, `gnss_peak_is_shed`, `gnss_node_takes_gigabytes`, `no_beacon_costs_tenfold`).

**The floor.** An update takes a product of 131 states by 3 to 9 spare rows from each of 1,700 numbers. That is 10 to 25 µs in single precision, and it took about 300.

## What each change gained

One copy on one thread, in ms of CPU a second, each on top of the last. These are single runs of seed 7001 on a busy machine, good to about a fifth. Each cell is the whole engine, and then the calibrator.

| | the peak, six hearers, no beacon | the same with beacons | 220 stations, 110 aircraft | 220, 30 aircraft | 1,000 with beacons, 400 aircraft |
|---|---|---|---|---|---|
| The same traffic with beacons, undeclared | 165; 7 | 165; 7 | 43; 5 | 25; 3 | 129; 18 |
| 0.6.0 | 2,185; 784 | 930; 757 | 302; 229 | 181; 131 | 629; 493 |
| A list is kept while nothing is learned | | | 225; 162 | | |
| **Sixteen columns side by side,** weighed once, and less often as the evidence ages | 527; 61 | 245; 69 | 69; 26 | 50; 13 | 178; 84 |
| **The gate's bound goes by the fix's gains,** and a fault's sizes share their slopes | 382; 68 | | 49; 21 | 43; 14 | |
| **Acquittal** by evidence, and by beacons | 235; 39 | 235; 42 | | | 180; 84 |

At the end, against the same build with beacons, the five cost 1.6, 1.3, 1.4, 1.4 and 1.8 times as much. The node of `gnss_node_takes_gigabytes` takes 153 MB, for 1,200.

The first two changes keep the model. They left each delivered share as it was, to 0.01 point.

**Acquittal.** Among over twelve stations, one is acquitted once eight aircraft follow its clock, the replies have narrowed its place to 50 m, and no fault of it has a chance of 2%.
The old rule of seven hearers came from [a network of five](bugs/true-fault-was-no-suspect.md), which this leaves alone.
A reply suspects nobody if beacons time all its stations and the fit has tested them: those clocks take up no fault. A station is forgotten 20 s after the last reply that did suspect it.

## Integrity

New draws, in pairs. "Few hearers" are 13 to 40 stations with no beacon, of which five or six hear each of 30 to 150 aircraft. "Lost beacons" are 8 to 20 `gnss` stations under 3 to 20 aircraft, whose beacons fall silent four times a minute.
Each draw of both has a wrong or moving survey, or an echo.

| draws | wrong reports, 0.6.0 and now | delivered, % |
|---|---|---|
| 60 with few hearers | 4, 4 (the same draw) | 98.07, 98.19 |
| 60 with lost beacons | 0, 0 | 97.89, 98.02 |
| 100 drags, from 900710000 | 0, 0 | 81.66, 81.63 |

Run later, with other work on the choice of stations and on thin hearing in the same build:

| draws | wrong reports, 0.6.0 and now | delivered, % |
|---|---|---|
| 50 drags with a stop, from 900720000 | 1, 0 | 75.74, 76.02 |
| The 60 with few hearers | 4, 5. The new one is 162 m off, of a track that lagged in a turn on fixes of four sound stations. | 98.07, 98.17 |
| 50 steps, from 900730000 | 0, 0 | 81.22, 81.46 |
| 100 odd networks with declared clocks, from 900760000, cut to 100 stations, 120 aircraft and 150 s | 46, 47, all of 900760026 | 91.19, 91.40 |

So this work has spent none of the delivery that speed may cost.

**Tested faults.** An open fault counted as untested until its station was acquitted, and the gate allows such a fault a fiftieth of the risk. It is now tested once the replies have narrowed it, as in the fit.
Real arrival times fill 65.5% of their slots for 64.0. The drags, steps, odd networks and few hearers above have the same wrong reports with and without it, and deliver 0.02 to 0.23 point more.

## What failed, and wrong guesses

| | |
|---|---|
| That acquittal was the main thing | It is the least of the three, and does nothing under a thin sky. The layout of the numbers was worth ten times. |
| That beacons would acquit a large network under a thin sky | Some station of nearly every reply is untested for minutes. The state only fell from 49 to 45 MB. |
| Allowing for a proved fault at each stitching, where the list is made | It is as good on average: 4,546 right reports and 1 wrong in 40 worlds with two wrong surveys, for 4,372 and 5. But single worlds moved by half either way, and one that a test pins fell from 375 to 192. With the old cadence of 300 ms, they stay within a report of before. |
| Single precision for all evidence | Not tried for places and slices. A place may be known to metres one way and to 20 km another, and the slices' terms cancel, so both are summed in double precision from the single-precision responses. |
| Skipping the columns that an update hardly moves | Not built. No threshold is safe for a fault that may be kilometres. |

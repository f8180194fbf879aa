# Targets that 0.3.0 misses

The release set out to change shape without loss, to give no wrong answer, to state one honest verdict, and to rebuild Mode A/C
tracking. This is every target of those four that was missed or not shown. Figures from seeds are of the worst one. Those of
[accuracy](../docs/accuracy.md) and [performance](../docs/performance.md) have their methods there.

| subject | target | figure | cause |
|---|---|---|---|
| Changing shape | `headroom` on 12 machines: through a fault, the worst 5 s lose at most 0.5 point, and nothing is shed | 2.2 points with a voter killed; met in two other faults. It sheds a little with none. | Machines use 3 of their 4 cores, and two stages each wait for the slowest. The dip came 37 s after the kill, and was not traced. |
| | No report over 750 ms old | 752 to 1,069 ms there, and 937 ms on the busy continent with no fault. Earlier runs gave 1.6 s when etcd's leader seemed to die. | [The same](moving-work.md). |
| | The same, at the peak | Three of 710,485 reports were 1.03 to 1.09 s old. | The engine reported those Mode A/C replies a second after they were sent. No fault was in force. |
| | The continent on 5 machines, with a connection for each station, holds through a fault | Worst 5 s: 93.5% with none, and 29% with a voter killed. Two of the four faults were not run. | Slow receipts make agents redial, and their handshakes sustain the overload. |
| | An overloaded cluster is never silent, and no report is over 1.5 s old | A [deep overload](independent-check.md#on-separate-machines) gave silences of 2.7 and 11.4 s, and reports 2.9 s old. `headroom` on 8 machines had 0.2% late, up to 2.1 s. | Saving receptions goes first, and takes most of a starved core. [Longer ticks](overload.md) helped one starved node, gave 17 s of silence on six, and were taken out. |
| | Recovery costs what was missed, under load too | On the loaded continent a retirement took 255 s, and there was no all-clear for 280 s. | Repair yields to reports, and the cluster was shedding on and off. |
| | Nothing lost, and replay matches, in each large run | Held, but checked in only three. | The others were not exported. |
| | 10,000 new seeds of the simulation pass | 9,997, at 5fa9aff and again at f103fdd; 9,999 at 7bd5330. | Three were flaws of the simulation, two a false all-clear, and one an old tick given as the present. All are [mended](simulation.md#the-last-failing-seeds), but seed 605400 at 7bd5330 never recovers, and was not traced. |
| | No unexplained failure in it | On earlier builds, one seed had an acknowledged reception on one disk, and two never recovered. | Not found. The first did not recur in 30,000 seeds. Seed 605400 may be of the second kind. |
| | Repair costs what was missed, with 30 days stored | Shown only by counts of audited ticks, on minutes of history. | Not run at that size. |
| | The model checker covers the protocol | It does not show that the next electors' votes are needed. | That case is beyond [its bounds](../docs/consensus.md). |
| Wrong answers | 40 runs of the overload pass | [24 on a quiet machine](runaway.md#live-runs), with at most 2 reports beyond 150 m in a run. They delivered 11 to 58%, where 0.2.0 gave 43 to 75%. | The loss was not traced. The engine costs more, and the node has one core. |
| | A station whose timing does not fit is named within 30 s | 0 of 8 that misstamp only Mode A/C, at a cost of at most 0.05 point. | Calibration samples no Mode A/C reply. |
| | No sound station is named | Standing multipath of up to 400 ns still gets some named `misplaced`. | A standing echo looks like a wrong survey. |
| | The ellipse holds at most 98% | 98.5% with mixed receivers, 99.4% with one beacon a second, and 99.3% for Mode A/C. | Clock filters [unlearn a poor oscillator slowly](stated-error.md). Mode A/C has a fixed widening. |
| | It holds at least 93% | 91.5% for Mode A/C on an ordinary day, 88.6% with stamps that depend on level, 87.6% with few beacons and hobby clocks, 83% under standing multipath, and 74% with a misplaced beacon. | Not traced for each. An error that stations share moves the fix, and leaves little residual. |
| | Nothing is published until calibration deserves it | With a misplaced beacon, 0.7% of the first 10 s are over 150 m off. | The fault is not yet found by then. |
| | A false altitude gives no false height | About one such height in nine is outside its bound. | Timing cannot tell errors of 450 to 800 ft. ADS-B's vertical rate and Mode C are not used as checks. |
| | No promise is broken on ten seeds of each new fault | `transponder-faults` has one second target on each of two seeds. | Not traced. |
| | Other scenarios lose at most 0.1 point | Mode S on `ordinary-day` loses 0.1 to 0.3 point, and up to 1.4 on other seeds. | In part, new tracks wait for their clocks, and variances are wider. It was not bisected. |
| The verdict | The service never looks sound while it is not | `bad-stations` read fit while it delivered 87%, on an earlier build. A gross error in a small area is not seen. | The verdict knows only what calibration has found, and what most ADS-B contradicts. |
| | Replay gives the status that was sent | While ticks are stopped, the times of NOGO are approximate. | Nothing is recorded then, so they are inferred. |
| | No report over 5 s old reaches a display, whatever stalled | Not if the feed's whole machine is suspended. | Queued reports can then pass for new. |
| | A consumer is told of a break in history | Not with a bare `--from-seq`, or a consumer of 0.2.0, once `seq` has caught up. | Neither names the history that it read. |
| | A restore carries `seq` on | From an older copy, later numbers are used again. From an earlier engine's copy it leaps. | The copy lacks what came later. Consumers get the break. |
| | Each finding has a test, and the restore is followed word for word | The console's `alert` and `on_ground`, and a live disagreement of publishers, have none. The restore was followed without systemd or packages. | No real systemd was at hand. The rest was not done. |
| Mode A/C | At most 1 false report in 10 million, over 50 million, and never twice running | 34 in 10 million (at most 52), over 4.7 million and without overload; 4 running. Runs on 12 machines had 3 to 10 in about a million, and the second generator's `corridor_half` 10 in 10,946. | Those traced were tracks that swapped a formation's members. Those in corridors and beside Mode S aircraft were not traced. |
| | Wrong squawks and altitudes: at most 0.01% | 0 and 0.016% at `peak`; 0.04 and 0.07% in corridors; 0.96 and 0.13% on an ordinary day. | A close neighbour can garble every reply alike. |
| | Delivered: 98% on an ordinary day | 91.9%. | Formations, stacks and thermals garble each other steadily. |
| | 99.5% with dense radio | 63%, on a run that is nearly all corridor. | Lanes hand over only a sample of their leftovers. [All of them](one-model.md#dense-radio) gave 90 to 96%, at three times the CPU. |
| | 98.5% in `corridor-half` | Met on two sets of ten seeds; 96.4% on a third, with an earlier build, and 94.5% on the hardest map known. | Slow initiation, and ranges that rest on one station. |
| | 95% in the corridor of `corridor-all`, with a p95 of 20 m | 94.7% and 17 m; 91.6% on a second set; 75.6% and 25 m on the third. | The same. |
| | The tests of a report cost at most 1 point | 2 to 6 points on the worst maps. | A ghost there has a real aircraft's bearing and codes, so [only vagueness tells it](one-model.md#what-tells-a-false-report). |
| | Under 1 id change for each aircraft-hour | 1.3 in corridors, where 0.2.0 had at most 0.9; 3.2 on an ordinary day. | Within formations. Those of the corridors were not traced. |
| | First report: a p95 of 5 s | 5 to 24 s; under 5 s on the median seed. | A run's p95 is its slowest new aircraft, which may be held back beside a Mode S one. |
| | Other figures lose at most 5% of p95 | In the corridor of `corridor-all`, 14% on average and 29% at worst. | More of the hard aircraft are reported. |
| | Three corridors: 1.5M receptions/s on one thread | 0.24M/s. | Each reception costs 96 looks at a pooled one. [No tuning of this method reaches it](pool-search-cost.md). |
| | Five times that on eight threads | 4.8 times. | Within the noise of a busy machine. |
| | Ten times the aircraft: at most 12 times the CPU | 12.3 to 14 times. | The blind search takes 2.7 times as long for each corridor. Why was not found. |
| | Fewer rules and constants | Overriding rules fell from 19 to 6, but constants rose from 275 to 310. | The model's chances and rates are constants too. |
| | Every seed that gave a second target is in a test or benchmark | Those of the second generator and of live runs are not. | `bench/accuracy.py --known` runs only `wam sim` and `wam solve`. |

# Targets that 0.3.0 missed

The release set out to change shape without loss, to give no wrong answer, to state one honest verdict, to rebuild Mode A/C
tracking and to near its roofline. This is every target of those that was missed or not shown. Figures from seeds are of the worst one. Those of
[accuracy](../docs/accuracy.md) and [performance](../docs/performance.md) have their methods there.

| subject | target | figure | cause |
|---|---|---|---|
| Changing shape | `headroom` on 12 machines: no report over 750 ms old, and nothing shed with no fault | 860 ms with no fault and 799 ms with a voter killed; met in two other faults. Traffic was put off for 3 s. | [Calibration's long ticks](calibration-cost.md#the-longest-ticks) stall every node at once, most in the first 35 s. |
| | Nothing is shed with no fault, from the start | A cold start under a continent's load puts traffic off for its first seconds, with reports up to 1.1 s old. | Every aircraft and clock is new at once. |
| | An overloaded cluster is never silent, and no report is over 1.5 s old | Met up to three times its capacity. At five, the simulation has no late report. Beyond: 2.9 s of silence, and reports 2.1 s old. | What is taken in [before an overload shows](bugs/deep-overload.md) must still be computed. |
| | The independent check keeps every promise | On the continent, two reports were 1,509 ms old as an overload began. Status took 3 s once, and once said that the cluster was not serving, 2.6 s after a voter's death during a retirement. That death gave 97.3% and 1,309 ms. | [Not traced](independent-check.md). |
| | Recovery costs what was missed, under load too | On the loaded continent, retirements took 99 and 199 s. | [Repair yields to reports](repair.md). |
| | The rule holds with the agents of 0.2.0 | With a voter killed on the continent, the worst 5 s were 98.4%, and the oldest report 958 ms. | They [dial all at once](redial-storms.md). |
| | Nothing lost, and replay matches, in each large run | Held, but checked in two of the continent's four, and in 24 s of `headroom`. | 90 s of `headroom` do not fit one machine's disk. The others were not exported. |
| | Repair costs what was missed, with 30 days stored | Met, on [a made-up history](repair.md) in which only the last three hours have every tick. | |
| | The model checker covers the protocol | It does not show that the next electors' votes are needed. Leases are checked in a model of their own. | Beyond [its bounds](../docs/consensus.md). |
| Wrong answers | 40 runs of the overload pass | [24 on a quiet machine](runaway.md#live-runs), with at most 2 reports beyond 150 m in a run. Two more, since traffic is put off, delivered 87 and 92% with none. | The rest were not run. |
| | A station whose timing does not fit is named within 30 s | 0 of 8 that misstamp only Mode A/C, at a cost of at most 0.05 point. | Calibration samples no Mode A/C reply. |
| | No sound station is named | Standing multipath of up to 400 ns still gets some named `misplaced`. | A standing echo looks like a wrong survey. |
| | The ellipse holds at most 98% | 98.5% with mixed receivers, 99.4% with one beacon a second, and about 99% for Mode A/C. | Clock filters [unlearn a poor oscillator slowly](stated-error.md). |
| | It holds at least 93% | 89.9% with dense radio, 88.6% with stamps that depend on level, 87.6% with few beacons and hobby clocks, 83% under standing multipath, and 74% with a misplaced beacon. | Not traced for each. An error that stations share moves the fix, and leaves little residual. |
| | Nothing is published until calibration deserves it | With a misplaced beacon, about 0.1% of the first 10 s are over 150 m off. | [Some hearers are not held back](integrity.md#beacons-that-disagree-at-the-start). |
| | A false altitude gives no false height | About one such height in nine is outside its bound. | Timing cannot tell errors of 450 to 800 ft. ADS-B's vertical rate and Mode C are not used as checks. |
| | Other scenarios lose at most 0.1 point | Mode S on `ordinary-day` loses 0.1 to 0.3 point, and up to 1.4 on other seeds. | On the worst seed nearly all of it is in the first 15 s, while new tracks wait for clocks that few beacons tie. |
| The verdict | The service never looks sound while it is not | `bad-stations` read fit while it delivered 87%, on an earlier build. A gross error in a small area is not seen. | The verdict knows only what calibration has found, and what most ADS-B contradicts. |
| | Replay gives the status that was sent | While ticks are stopped, the times of NOGO are approximate. | Nothing is recorded then, so they are inferred. |
| | No report over 5 s old reaches a display, whatever stalled | Not if the feed's whole machine is suspended. | Queued reports can then pass for new. |
| | A consumer is told of a break in history | Not with a bare `--from-seq`, or a consumer of 0.2.0, once `seq` has caught up. | Neither names the history that it read. |
| | A restore carries `seq` on | From an older copy, later numbers are used again. From an earlier engine's copy it leaps. | The copy lacks what came later. Consumers get the break. |
| | Each finding has a test, and the restore is followed word for word | The console's `alert` and `on_ground`, and a live disagreement of publishers, have none. The restore was followed without systemd or packages. | No real systemd was at hand. The rest was not done. |
| Mode A/C | At most 1 false report in 10 million, over 50 million, and never twice running | 1.6 in 10 million over 50.9 million. With a stricter scorer and only the hard scenarios, 10 in 10 million over 12.7 million, two of them running. Live on `headroom`, 5 in 5.6 million. The second generator's `dense_radio` has 7 in 9,803. | [Five kinds are described and not mended](phantoms.md#what-is-left): tracks that drift onto a wingman, outlive their aircraft, or start from the pool far from any. The live ones were not traced. |
| | Wrong squawks and altitudes: at most 0.01% | Met at `peak` and in `corridor-half`. 0.30 and 0.33% with faulty transponders, 0.10 and 0.11% on an ordinary day, 0.08 and 0.06% with dense radio. | [Garbling that repeats](wrong-codes.md). One track took its squawk for its altitude. |
| | No report lists a station that did not hear | 1 to 2% on an ordinary day, and 7 to 11% in a garbled corridor, where 0.2.0 has 16%. | [A neighbour's reception fits](sure-receptions.md), or two replies merge. |
| | Delivered: 98% on an ordinary day | 91.9%, and 86% on the worst seed known. | Thermals, and aircraft within 120 m of a Mode S one, get no track. |
| | 99.5% with dense radio | 95.9%. | Tracks in the corridor stay unconfirmed. [Pooling every station](choosing-leftovers.md) adds 0.7 point. |
| | 98.5% in `corridor-half`; a p95 of 20 m in `corridor-all` | Met on new seeds. 98.0% and 22 m on the worst known. | Ranges that rest on one station. |
| | Under 1 id change for each aircraft-hour | Met on ten new seeds; 1.6 on the worst of thirty other ordinary days. | Tracks hop within formations, or lose them in hard turns. |
| | First report: a p95 of 5 s | 6.5 to 26 s; under 5 s on the median seed. | A run's p95 is its slowest new aircraft, which may be held back beside a Mode S one. |
| | Other figures lose at most 0.1 point, and 5% of p95 | Mode A/C loses 0.12 point in bad weather, and the ordinary day's 3-D p95 rises 6%. | Not traced. |
| | Three corridors: 1.5M receptions/s on one thread, and five times that on eight; ten times the aircraft for 12 times the CPU | See [performance](performance-0.6.0.md). | [The engine outside the tracker](radar-sweeps.md) takes nearly all that the target allows. |
| | Fewer rules and constants | Overriding rules fell from 19 to 13, but constants rose from 257 to 455. | The model's chances and rates are constants too, and following the radars added many. |
| | Every seed that gave a second target is in a test or benchmark | Those of live runs are not. | The one that was tried does not repeat in `wam solve`. |
| Speed | Receptions for each CPU second, ages and replay | All are missed but the busiest thread's load, the continent's p99 and, on one machine, the peak's p50. The cluster costs about what 0.2.0 did, and needs half as much memory again. [Performance](../docs/performance.md) has each, with its floor. | The engine's profile is flat, and it is computed twice. |
| | The fewest machines for each load, scaling from 6 to 24, and the comparison with 0.1.0 | Not measured. | |

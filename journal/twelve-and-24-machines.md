# Twelve and 24 machines

**Question.** What does a tick wait for once there are many machines, and does each added one hold more? Costs that grow with the nodes are hidden where they share cores and a loopback.

**Method.** As for [the target](the-target-in-0.7.0.md), at one centre of 4-core machines with AVX-512, for 60 s from a cold start. The first voter freezes at 35 s. Six senders of 8 cores play a tape.
One run each of 6efb6e8f, seed 51001. A fixed loop took 2.4 to 4.3 s on the nodes, and hosts took up to 2 of a node's 4 cores. Neither export, replay nor `wam solve` was compared, so neither load counts as *held*.

| load | machines | delivered, % | worst 5 s, % | age p50, p99, oldest, ms | ticks that put traffic off | acknowledged, % | seal to published, ms: typical, p99 | most cores, GB |
|---|---|---|---|---|---|---|---|---|
| `headroom`, 10.8M/s | 12 | 99.82 | 99.4 | 234, 477, 801 | none after 12 s | 99.99 | 96, 255 | 1.8, 1.7 |
| `five-nations`, 20.7M/s | 24 | 97.43 | **85.2** | 348, 766, 1,273 | 44% after 15 s | **63** | 168, 542 | 2.3, 2.9 |

With 0.6.0, twelve machines gave 38% of `headroom`. No report was late or false in either run.
On `headroom` a sender took 1 core. On `five-nations` it took 3.5, since what is refused is sent again, and hosts took up to 3.7 of its 8. So the senders are not shown to be sound there.
A first try of `five-nations` was given a start that had passed, and played nothing.

## Where the time goes on 24

Seconds 15 to 58. The limit is 11 ms, as for the target.

| phase, ms from the seal | typical tick: half | 90% | last | slowest 1%: half | 90% | last |
|---|---|---|---|---|---|---|
| on two disks | 18 | 37 | 69 | 31 | 74 | 109 |
| settled | 30 | 34 | 43 | 46 | 63 | 65 |
| calibrated | 62 | 134 | 370 | **299** | 667 | 724 |
| lanes done | 76 | 137 | 323 | 330 | 699 | 769 |
| tiles done | 130 | 163 | 327 | 525 | 706 | 800 |
| published | 170 | 184 | 184 | 579 | 592 | 592 |

| a report waits for, ms | mean | slowest 1% |
|---|---|---|
| calibration, of this tick and earlier ones | **69** | 113 |
| the calibrator's save | 11 | **323** |
| lanes | 37 | 30 |
| results on their way | 28 | 49 |
| the publisher | 18 | 23 |
| tiles | 16 | 10 |

A node computes on 0.9 to 1.6 cores, its own thread takes 0.3, and 1.2 are idle. It has no job for up to 30% of the time, for lack of others' lanes.

**Why the last were last.** Every node calibrates all 5,000 clocks, which takes 29 ms of a 50 ms tick, and 110 in one of 100. All save that state in the same tick, for 225 ms.
Each such stall sets off shedding for about 4 s, while 30% of the cores idle, and no backlog is taken meanwhile. The eight slowest ticks all came within eight of a checkpoint.

The nodes wrote 43,000 messages a second. Writing and reading them was 270 ns a reception, or two thirds of their own threads.

## With the calibrator out of the tick's way

345796c8 [saves aside](saving-aside.md) and [learns after the tick](learning-after-the-tick.md). It ran once on 24 machines, with the same seed. They were Zen 3, where the fixed loop took 3.3 to 6.4 s, so the two runs do not compare directly.

It delivered 93.4%, and **55% in the worst 5 s.** Ages were 371, 703 and 1,010 ms. It put traffic off in 95% of the ticks, acknowledged 45%, and showed one Mode A/C aircraft as two targets, which breaks a promise and is not traced.

| | first run | second |
|---|---|---|
| the calibrator's step, ms: mean, p99 | 29, 110 | 2 + 42, 135 |
| its save | 225 | 87 |
| a report waits for the calibrator, ms: mean; slowest 1% | 80; 436 | 98; 373 |

**Moving the step did not help, since it is nearly as long as a tick.** One tick's learning must end before the next begins, on every node. Only dividing it among the nodes will hold this load. The publisher, at 20 ms, is next.

# Calibration ran away after an overload

**Problem.** One node on one core carried 32,000 aircraft over 220 stations, and was starved of CPU for 6 s. In about one
run of five, errors then grew across most stations, until a quarter of the reports were over 150 m off. No station was
named. A gap, a delay or a backlog in `wam solve` did not show it.

## The cause

I had three guesses: single-precision sums in the joint bias fit going indefinite, a regional solve on replies that the
overload had cut in half, and gross path errors learned while links were late. All were wrong.

One of the first four runs failed (123,433 of 377,820 reports), and its recording gave the same errors again. Printing the
biases each second showed that the trouble began at 6 s, long **before** the starvation at 19 s. Printing each reply then
showed one station's bias go 519, -224, -1,365, -3,026 and -4,971 ns on five replies in 0.1 s, while its residual stayed at
about -600 ns on all five.

Each reply corrected the station's bias at once, but was measured against the clock table, which is renewed only every 150
to 200 ms. That is a feedback loop with dead time: with `n` replies between two tables and a gain of `g`, it is unstable
once `n g` passes 2. A residual that did not shrink also looked like a wrong bias, which raised the gain, and made the
station unsettled, so that every reply was studied. The estimate of noise had the same flaw. At the customer's peak `n` is
at most 4. Here it was about 50, and it took only a chance run of residuals to start. Neighbours then learned from the
spoilt fixes, and after 4 s of trouble a bias had no limit: the largest reached 4.7 ms.

So the overload was not the cause. It only made ticks uneven, so that the same traffic gave different runs.

## Options

| | on that recording |
|---|---|
| as it was | biases of -4.8 to +3.8 ms |
| the [integrity tests](integrity.md) and a bounded gain, with the dead time put back | one station reaches 1.3 µs, is left out for about a second, and recovers |
| **replies are measured against the records as they are now** (fde52e6) | all biases within 16 ns throughout |

Limiting the replies for each table would also have stopped it, but at a threshold that depends on the gain. Both the fix
and the tests are kept. The unit test of this gives a station a bias of 90 ns under 1,600 sampled replies a second, and with
the dead time it is 1.9 µs off within 2 s.

## Live runs

On a quiet machine of 32 cores, the overload was run 24 times with each program, alternately, eight runs side by side.

| | 0.2.0 | f103fdd |
|---|---|---|
| runs with over 0.01% of their reports beyond 150 m | 4, with up to 27% | none; at most 2 reports in a run |
| runs that recovered, giving 100,000 reports | 16 | 17 |
| delivered, where both recovered | 43 to 75% | **11 to 58%** |

So the runaway is gone, and the new program delivers less on one starved core. The cause of that was not traced. Calibration is
about 1% of the CPU in both, and the engine as a whole has become dearer.

Thirty earlier runs after the fix had no report over 150 m off, and in the 22 whose biases were read none passed 54 ns. They were
weak evidence: the machine was so busy that only four gave over 100,000 reports, although 26 gave the node two cores.

# When spoofing ends

**Problem.** With a second generator, the end of an attack on 14 of 100 `gnss` stations lost most of a crowd for 10 s in one map of ten, and part of another that was never attacked.

**The simulator shows it** with no beacon, 400 aircraft of which 160 are in two corridors, and a drag of 170 ns/s from 14 to 34 s. In 3 maps of 30 the worst 5 s was under 90%, and in one 77%.
It can now also let each receiver go at its own time, or slew it back. `ClocksThatStepBack…` in `tests/pipeline/gnss_attack_test.cc` have the settings.

**Wrong guess.** That the clocks took long to recover. In the worst map they were all back within 0.7 s.

| cause | change | worst 5 s of the 22 hardest runs: mean |
|---|---|---|
| The fit was given the replies of the 0.3 s before a region saw the step. They fit no story, so it barred 19 stations. Those then lost all their evidence, and stayed untested until a fit 3 s later. | Replies from 0.8 s before an upheaval to 0.3 s after it are forgotten, and a fit that has begun on them is dropped. | from 91.2 to 96.5% |
| A clock that had just been measured anew was sampled only every 0.2 s again, with its rate still open by 1,000 ns/s. So it dropped out of use again and again. | Under a crowd, it keeps the short gap until its rate is known to 40 ns/s. | 97.9% with the first |
| Every upheaval opened all 64 clocks of a region, though it was known which were astray. | Under a crowd, if a clock that is astray is among those blamed, only such clocks are opened. If others have moved too, the next upheaval blames none of the first, and opens all. | 98.3% with the first, and 98.6% with both |

| kind of ending | maps | worst 5 s before: mean, least | after |
|---|---|---|---|
| All step back by 3.4 µs | 30 | 97.1, 77.3% | 99.4, 98.6% |
| The same, and it began as a step | 10 | 94.2, 86.0% | 98.9, 97.8% |
| One by one, within 5 s | 10 | 94.6, 84.9% | 98.8, 96.6% |
| They slew back at 500 ns/s | 10 | 97.8, 94.5% | 99.0, 97.1% |
| A step back of 20 µs | 10 | 94.3, 84.5% | 98.2, 95.8% |
| Of 0.6 µs | 10 | 98.6, 96.6% | 99.3, 98.1% |
| Of 2 µs, with beacons | 10 | 98.5, 96.0% | 99.2, 98.5% |
| No attack | 10 | 99.85, 99.7% | the same |

No run had a wrong report, before or after. The p95 fell by a tenth or more. The 22 hardest runs, on which the changes were chosen, are among these.
Nor had 150 drags and 80 steps in odd networks (from 900910000 and 900930000), which delivered 0.2 and 0.3 point more. That trial opened only the strays from 9 aircraft on, where 31 are now wanted.

New maps, from seed 101, had no wrong report either. The later build has other changes to the engine too.

| kind of ending | maps | worst 5 s before: mean, least | after |
|---|---|---|---|
| All step back by 3.4 µs | 30 | 97.8, 82.1% | 99.3, 96.2% |
| The same, and it began as a step | 10 | 97.4, 91.0% | 99.1, 97.8% |
| One by one | 10 | 95.9, 79.0% | 98.9, 95.6% |
| They slew back | 10 | 98.6, 96.4% | 99.2, 98.0% |

**Tried, and not kept.** At first the short gap held under any sky, and those campaigns had it so. In draw 900031386 it gave 4.5 points more and one wrong report, with ellipses that held only 90%.
Asking that most of the blamed clocks be astray gave 98.4%. Widening only the tracks that use an opened clock gained nothing.

**Cost.** With no upheaval, `free-running` has the same bytes and 1.01 times the CPU. `gnss-attack` has 1.04 times, in its fits, which keep their evidence now. Memory is the same.

**The large loads** were already within the target: the worst 5 s of `nation-attacked` was 99.4%, and of `quarter-attacked` 99.5%, on seed 7 with no cluster. They are now 99.6 and 99.8%, and on seeds 21 and 22 the second went from 99.7 and 99.1% to 99.8 and 99.2%.

## Tracks that are back on course

**Problem.** `quarter-attacked`, seed 61001, has its corridor under the attack, and its worst 5 s was 97.95%. A log of each fix showed that the clocks were right again 0.4 s after the step.
But one or two fixes before that had thrown each track by 100 to 500 m. It then waited 1.5 s, and up to 0.7 s more, since it also "left" the false course that it had had meanwhile.

**Change.** A track keeps the course that it left. Once it is within 30 m and 30 m/s of that again, two independent things agree, and it waits no longer. A drag does not come back, so it is held as before. Without the test of velocity the result was the same.

| | before | after |
|---|---|---|
| That map: updates missed from 49 to 52 s | 115 | at most 3 |
| 500 drags under thin skies, from 901600000: delivered | 81.87% | 81.94% |
| Their wrong reports | 0 | 0 |

Both builds seem to have 106 in draw 901600314, where the scorer infers a shift of time that is not there. The change takes 40 bytes for each track.

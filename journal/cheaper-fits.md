# Making the fit cheap

**The problem.** With [the fit](one-fit.md) and the gate, `wam solve` took 38 CPU seconds for a minute of `peak`, where 0.4.0 took 5.9. With 20 aircraft it took 12.8 for 0.5, and on
`tests/checker/faulty-sites.toml` 61 for 2.6. I timed each part of each fit. Weighing was 72 to 85% of the fit, and the live faults most of the rest where aircraft are few.

## What each step gained

CPU seconds of the fits alone. Each row has those above it. They are single runs on a busy machine, on which 0.4.0's whole `peak` took 4.3 to 5.9 s beside them, so a difference under a fifth says little.

| | `peak`, 60 s | 20 aircraft, seed 31, 120 s | `faulty-sites`, seed 7102, 140 s |
|---|---|---|---|
| ea4d7603 | 11.6 | 10.1 | 46.7 |
| Four faults in one pass; Cholesky, logarithm and elimination written out | 4.3 | 4.5 | 17.4 |
| Each station's replies summed once for all spans; threads that last | 3.2 | 4.0 | 11.7 |
| Altitudes that fit, and echoes on the rim, are not weighed in full | 3.0 | 4.7 | 12.6 |
| In a large region, no round for faint faults, and fewer fresh searches | 2.5 | 4.7 | 7.2 |
| Stations count towards the interval, which may reach 24 s while replies bear the last fit out | 1.5 | 2.6 | 6.4 |
| Cheaper live faults; the first fit of a large network waits for replies | 1.2 | 2.4 | 6.7 |

The first two rows left the reports of the two sound runs the same to the byte. All together moved the horizontal p95 of `peak` from 7.5 to 7.6 m, and its delivery not at all.
On 60 new odd networks from 14500001 with over 40 stations and a mid-run fault, and the 35 known ones with 20 or more, the last four rows left no miss and 13 wrong reports, as before.

**The aim was a tenth of 0.4.0's engine, and is missed.** It is a quarter at the peak, cold start included. With few aircraft or many faults it is several times that engine, though only 2 and 5% of a core.

## What the job needs

A region of `peak` has 150 stations with its rim, 190 unknowns and 17,000 hearings. In multiplications, by count or estimate:

| | |
|---|---|
| linearising and adding 2,000 replies | 3 million |
| factoring and inverting | 3.5 million |
| the stations' sums, 16 values by 18 unknowns a hearing | 5 million |
| what the unknowns take up of 3,500 batches of four faults | 19 million |
| the effects of 700 live faults | 13 million |

That is 5 ms at two a cycle, and a fit took 40 to 90 ms on this machine. The profile is flat, and no function has over a tenth.
On `nation` a region of 100 stations has a rim of 200 to 330, and the last three rows grow with the square or cube of that.

## What failed

| tried | what happened |
|---|---|
| Inner loops compiled for AVX2 too, with the same bits (b3f2ada4) | Side by side the fit took 12% less. But GCC's code for other processors took several times as long in one loop. |
| No reply brings a station into the rim if it has eight others (69bd9d4e) | The rim of `nation` hardly shrank, since at the start few stations have clocks. The 3-D p95 rose by 4%. |
| Fewer fresh searches from 1,000 hearings up | Draw 9310968, with two of six stations swapped, fell from 40% delivered to none. They now thin out from 3,000. |
| The slower pace from 30 stations up | Draw 11001469 had four wrong reports in a row, for three. The pace now changes from 60. That draw is still at the limit. |

**Wrong guesses.** I expected the first row to gain twenty times. But an onset moves some seven clocks, so each hearing was still visited 22 times, mostly from outside the cache.
And I expected a bound by leverage to screen most onsets. On paper it passes only the spans with under 40% of a station's replies, which are the cheap ones, so it was not built.

**Not tried.** A trial could start from the blocks of its parent, and redo only those that it touches.

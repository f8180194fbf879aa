# What Mode A/C costs on `nation`

**Problem.** Lanes and tiles were to cost half of 0.4.0's. Nine in ten Mode A/C replies are of aircraft that Mode S already covers.

**Result: missed.** In 30 s of `wam solve` from cold, side by side with 0.4.0, in ms for each second of traffic:

| abb17afa for 0.4.0 | `nation` | `continent` |
|---|---|---|
| Mode A/C in the lanes | 442 for 474 | 120 for 120 |
| tiles, without the gate on risk | 577 for 615 | 308 for 314 |
| Mode S in the lanes, likewise | 190 for 141 | 338 for 228 |
| the gate, which 0.4.0 lacks | 343 | 421 |

**Method.** That table is from `perf`. For the rest, lanes and tiles ran on recorded contexts with no faults in doubt, from second 13 to 30. The machine was busy, and like runs differ by a tenth. So a small gain is
given as its function's share of the profile. All are single runs.

## The floor

| each second on `nation` | count | at best (estimated) | ms |
|---|---|---|---|
| receptions calibrated, sorted and tested once | 3.4 million | 18 ns | 61 |
| replies matched to a source | 89,000 | 150 ns | 13 |
| plots solved and sent | 20,000 | 2 µs | 40 |
| contests and updates | 11,000 | 4 µs | 44 |
| the corridor's looks | 19,000 | 4 µs | 76 |

That is 234 ms, so Mode A/C is at about four times its floor. Half of the tiles' time is the corridor's, and no function has over 5% of the whole.

## Kept

All but the last left the reports' bytes as they were.

| change | gain by itself |
|---|---|
| A bit says that a station's stamps are settled, where a tree was searched for each reception. | 8% of the tiles, on both loads |
| A track's stations are fetched side by side, and pairs of receptions are sought only if any came. | 5% of the tiles on `continent`, 2% on `nation` |
| The waiting list is walked once a tick. | 56 ms to 36 |
| A source's receptions are listed with no branch for each ear. | 74 ms to 56 |
| The shelves of all a tick's codes are fetched at once. | 42 ms to 20, and 33 to about 20 on `continent` |
| No branch for the median cue, and none of an ended sweep's pulses is searched. | 15 ms to 7 |
| In Mode S, the lines that are fetched ahead are those that are read first, and a copy of a squitter is compared in place. | About 15 ms on `continent` |
| Keys of 16 bytes for 44, and four passes of the sort for five. | None that I could measure. |
| In a crowd, a look goes back only for four late links, and at most 40 tracks scout. Receptions that fit their reply are not sent as misstamped. | 9% of the corridor's tile, and 113,000 leftovers a second for 144,000 |

With the last, eight new runs of corridors (7300071 to 7300078, two of them of the second generator) delivered from 0.16 point less to 0.35 more, by scenario. Their median Mode A/C age rose by up to 2 ms.

## Lost

Receptions were refused at intake, except within 80 km of a pooled station (c4276ae2). The trial's own filter took some of the gain.

| refused on `nation` | receptions left | lanes | tiles | Mode A/C delivered |
|---|---|---|---|---|
| none | 100% | 712 | 517 | 97.6% |
| under -26 dBFS | 69% | 649 | 556 | 96.9% |
| under -24 dBFS | 55% | 614 | 573 | 96.7% |
| under -22 dBFS | 43% | 554 | 552 | 95.3% |
| every other 8 ms | not counted | 590 | 498 | 97.5% |

The last saves about a tenth of the lanes. But it adds 1.5 ms of age, and halves the clutter that the tests of a code rely on.

| also tried | result |
|---|---|
| Comparing a source's send times in vectors (01b1cf58) | No gain. |
| Weighing no fix that a track bears out, as in Mode S (b10a62b9) | 76 ms to 72 on `continent`, since nearly every plot is due for a report. |
| Three looks for each beam, not five | No gain. |
| No look back for a track that beams serve, or fewer stacks of pulses searched | 7% of the corridor's tile each, for 0.05 and 0.15 point. |
| A plot each 500 ms near airports | 2% fewer plots. |
| Resting the blind search of codes with nine pulses | No gain. |

I did not build the removal of a served source's receptions before sorting. It is safe only where no other source has that code. By the counts that is a tenth of the receptions, or about 25 ms, less the look-up for all the rest.

I took the slow loops without branches for stalls behind their stores. A small benchmark showed no such stall, and the samples lay on cache misses.

**Next.** Only knowing in the lane which sources are Mode S aircraft would remove most of the work. That needs the sightings there, and so a message from each lane to all others.

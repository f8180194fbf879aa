# Sums of altitudes, and evidence that a merge lost

**Problem.** After [judging codes pulse by pulse](codes-by-pulses.md), a few Mode A/C reports in 100,000 still had a wrong code, and about one report in a million was false.
At that rate a run seldom has one. So I ran many seeds, printed the aircraft within 500 m of each wrong report, and then every reply that the tracks there took, with each station's code.

`formations` is `bench/scenarios/formations.toml`, for 100 s. The corridor is `corridor-all` cut down to 600 aircraft, and the ordinary day is cut down to 800.

## Sums of altitudes

Garbling only adds pulses, and neighbouring levels differ by one. So the sum of two altitudes 200 to 400 ft apart is often a third, and looks like a step.
The notes on the first five rows were lost, with their seeds. The examples are those of their tests.

| example | rule | commit |
|---|---|---|
| 3,300 and 3,500 ft read 3,400, so either alone is one step | Steps to and fro, one of them within a pass, show two aircraft. | 8d4fdd3a |
| 21,100 and 20,900 ft, read together by eight stations | A clean sum of its own level and a near one doubts the altitude. | 8d4fdd3a |
| 25,300 becomes 25,400 ft, while another squawk comes from its place | Beside a wingman, a new level is in doubt for 10 s. | 8d4fdd3a |
| Four garbled receptions hold 8,500 ft. A stranger's leaves 8,700 in common. | A pulse that just one reception lacks may have been sent. | 8d4fdd3a |
| 2,400 and 2,600 ft read 0170, which is no altitude, and so was the squawk | A squawk with both outer pulses of the hundreds is in doubt near such a level. | 5f12932a |
| 17,900 and 17,700 ft read 17,600, which under a 4 s radar passed for a descent | A code that skips a step and only gains pulses leaves the old level within the bounds. | 40563c2e |

The last was an expected failure, since one aircraft can descend so far in a turn of the radar. It takes the safe side: the altitude is null for as long as that code lasts.
I expected that to be too dear without a time limit. But a multiple of 500 ft has only the middle pulse of the hundreds, so no cruising level is such a sum, and a true descent soon leaves the code.
`AltitudeBounds.NoSumWith…` tries every pair of levels up to 50,000 ft. A sum one step away is still stated, and is right to 200 ft.

Each rule was switched off alone, on `formations` 8300001 and 8300002, the corridor 8300101, the ordinary day 8300201 and `dense-900` 8300301. None changed delivery by over 0.02 point.
The 37,821 reports had the same one wrong altitude with and without each, so what a rule gains is shown only by its test.

| rule | points of altitudes lost: formations, corridor, ordinary day, dense | of squawks |
|---|---|---|
| Steps to and fro | 2.7, 0, 0.6, 1.5 | 1.5, 0, 0.1, 0.4 |
| A clean sum | 1.0, 0, 0.2, 0 | none |
| A new level beside a wingman | 3.9, 0, 0.3, 0.5 | none |
| A pulse that one reception lacks | 0.3, 3.5, 0.1, 5.3 | none |
| Both outer pulses | 0.5, 0, 0, 0 | 0.7, 0, 0.2, 0 |
| A skipped step | 0, 0.1, 0, 0 | none |

## What new seeds showed

About 1.7 million Mode A/C reports, on seeds from 8100001 and each build in turn, gave these. The costs are of each rule alone, on the runs that it was tried on.

| run | wrong | cause | rule | cost, in points |
|---|---|---|---|---|
| `formations` 8100017, 8100064 | 3 squawks | A track that had heard a part of the sum was merged into one that had not. | The parts outlive the track. | 0.01 of squawks |
| 8100052 | 1 squawk | The part 3626 reads as 80,000 ft, and any legal altitude was ignored until the true one was known. | Not one that the timing rules out. | up to 0.8 of squawks |
| 8100015 | 1 altitude | A wingman's squawk, 6630, was taken for 8,100 ft, though 9,600 had just been read. | An altitude that is a part of the squawk is in doubt once another fits. | 0.03 of altitudes |
| 8100015, later build | 2 altitudes | On an apron a phantom at 1,300 ft won a merge with the true track at 300 ft. | Tracks that merge at different levels leave the altitude in doubt. | 0.02 of altitudes |
| `dense-900` 8100436 | 2 altitudes | Only the squawk 4640 was ever legible. It reads as 5,700 ft, which the timing cannot tell from 6,000. | With no squawk, an illegible reply at a near level counts. | 0.6 of altitudes there, 0.2 in the corridor |
| `formations` 8100064 | 1 squawk, of a **Mode S** target | The track that filled its slots had passed to a wingman 30 m away. | Such a report has only the squawk that Mode S gave, or an emergency code. | none of Mode S squawks, in five runs |
| 8100026, 8100033 | 2 second targets | A young track passed probation on a squawk that was then withheld as in doubt. | Within 200 m of a target, such a squawk counts as none. | 0.17 of delivery, and 0.13 on the ordinary day |
| 8100013 | 1 second target | A phantom of standing aircraft had no code, and an error of 6.4 m. | With no code, the error must be under 4 m, not 7. | 0.03 of delivery |

The Mode S target's was the worst, since no output flags its codes.
On the five runs above, which are new to them, these rules together (less the fourth and fifth) cost 0.5 point of Mode A/C delivery in formations and in `dense-900`, and none elsewhere. The ordinary day lost 0.6 point of each code.

**Tried and dropped.**

- Doubting the altitude at any clean reply of another level that fits the timing. It mended 8100015 too, for 3.0 points of altitudes in formations and 3.6 on the ordinary day.
- Showing no id without a code beside another, however sharp. Two aircraft 150 m apart on one code then waited 7 s longer (`ModeAc.TwoInFormationOnOneCodeAndLevel…`).

## On new seeds

Commit 6889bb11 for 0.4.0, on the same receptions, pooled. No rule was chosen on these seeds. Runs last 60 s, but 120 s in `formations`, and no scenario is cut down. Counts and shares are of Mode A/C reports.
The shares hold all changes since 0.4.0, and not only these.

| scenario, first seed, runs | reports | wrong squawks | wrong altitudes | false | with a squawk | with an altitude | delivered |
|---|---|---|---|---|---|---|---|
| `peak`, 8200201, 5 | 27,911 | 0 for 0 | 0 for 0 | 0 for 0 | 96.2% for 98.7% | 98.2% for 99.6% | 99.2% for 99.3% |
| `corridor-half`, 8200301, 5 | 58,007 | 0 for 0 | 0 for 2 | 0 for 0 | 92.3% for 94.0% | 93.9% for 98.9% | 98.8% for 99.2% |
| `corridor-all`, 8200401, 6 | 101,738 | 0 for 0 | 0 for 2 | 0 for 0 | 89.3% for 90.5% | 88.3% for 97.4% | 98.6% for 99.0% |
| `ordinary-day`, 8200101, 10 | 68,900 | 0 for 23 | 0 for 4 | 0 for 0 | 88.5% for 90.6% | 87.9% for 92.7% | 90.9% for 91.9% |
| `formations`, 8200001, 30 | 234,976 | 1 for 109 | 0 for 154 | 0 for 1 | 65.3% for 82.3% | 67.7% for 91.0% | 72.0% for 74.1% |
| `dense-900`, 8200501, 8 | 28,820 | 0 for 0 | 1 for 14 | 0 for 0 | 70.4% for 75.5% | 72.6% for 90.3% | 93.9% for 95.3% |
| `dense-radio`, 8200601, 1 | 6,427 | 0 for 0 | 0 for 0 | 0 for 0 | 83.7% for 88.5% | 82.6% for 94.6% | 93.7% for 94.7% |
| all | 526,779 | 1 for 132 | 1 for 176 | 0 for 1 | | | |

With Mode S those are 3,094,685 reports, so under 10 in 10 million are false, with 95% confidence. The aim of one is not shown to be met.

**The tail moves with any change.** At c64a49bd, two changes to tracking earlier, the same runs had one wrong squawk and five wrong altitudes. Neither change was aimed at them, so take the rate as about one in 100,000,
and one in 10,000 altitudes with dense radio.

## What is left

| run | wrong | cause |
|---|---|---|
| `formations` 8100171 | 7200, from 7000 and 1200, 57 m apart | Neither had yet answered alone. One did 3 ms later, and the squawk was withdrawn. |
| 8100016 | 7700, on a wingman 98 m from its sender | An emergency code was stated despite any doubt. It is [since mended](bugs/emergency-on-the-wingman.md). |
| 8100134, corridor 8100307 | a neighbour's squawk; a neighbour's altitude | The report lay between two aircraft, 135 and 139 m from the one whose code it had. |
| 8200012 | 7145, on an aircraft 91 m from its sender | On an apron the track took one altitude reply of the neighbour, and kept its own squawk. |
| 8200002, at c64a49bd | 205 ft behind a steep climb | The altitude had been read 1.2 s before. |
| `dense-900` 8200503, at c64a49bd | 9,500 for 7,000 ft | The first holds every pulse of the second, and the timing gave 8,200 ± 750 ft. |
| `dense-radio` 8200601, at c64a49bd | 400 for 5,000 ft | The squawk 0230 reads as the mirror height. The two stood at even odds, until one reply failed to fit the true one. |
| `formations` 8300002 | 5,600 for 5,824 ft | The track lay 74 m from that aircraft, and followed the 5,700 ft of its wingman. Five stations read that with one more pulse. |

`dense-900` 8200506 had 8,100 for 7,891 ft, and is mended. Garbling made 8,000 ft read as 8,100, and readings of two receptions or so added up to a clean one. The aircraft then descended unread.
A step that only gains pulses is now not clean while most receptions are garbled (`AltitudeBounds.AStepThatOnlyGainsAPulse…`). That costs no delivery, 0.7 point of altitudes there, 0.2 in `corridor-half` and none at the peak.
Doubting every such reading, step or not, cost 8.5 points there, and was dropped.

None of the last five rows is mended or has a test. The first row is [the two worlds](bugs/wrong-mode-ac-codes.md) that no rule can part (`KnownBug.TwoThatHaveNotYetAnsweredAlone…`). So `codes_unchecked` is now in CSV, GeoJSON and CAT020 too (03f1d819). CAT020's V bit is for exceptional cases, and this flag is on
every Mode A/C report with a code, so it is in the special purpose field. SBS has no field for it. On the recording of format 4, each of 266 rows of CSV begins with the very 24 columns that 0.4.0 writes,
all four formats flag the same number of reports, 14, and tshark finds no malformed record.

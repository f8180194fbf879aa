# A large region is fitted when its evidence asks for it

**Problem.** On a sound `nation` the fits took 430 ms a second from the 11th second to the 34th, after the first speed work, and 660 ms over sites that are surveyed to 30 m.
I took that for the cost of one fit, and meant to weigh each fault in one region only. A log of why each fit began showed otherwise.

| in 32 s of a sound `nation` | |
|---|---|
| Fits | 81, for ten regions |
| Begun with a station "leaning" | 9 in 10. A station's noise is 4 m, so a clock that wanders by 8 m leans. |
| Changes found, none of them real | Over 15. Each was of 20 to 40 m for a few seconds, and each dropped the replies of up to 200 stations, which then needed new fits. |
| Faults adopted, none of them real | About one in each fit, of 2 to 20 m. One that had faded to 3 m kept 400 rivals, and its region was fitted every 3 s for good. |

A region of 270 stations weighs 10,000 faults against 30,000 hearings. It sees things that could spoil no fix, and took them for trouble.
On `ordinary-day` some clock changed each second, and over rough surveys each fit adopted three faults, by 18 trials.

## The design

A region of over 80 stations, its rim included, is *large*. Smaller ones are fitted as before.

| rule | why |
|---|---|
| A lean counts 18 m more of noise, and a reply that nothing explains counts against all its stations. | Wander no longer leans. One station's gross step used to wait for the regular fit, as it spoils under a tenth of the replies. |
| A change of under 50 m must last for 16 s. | Until then it stays in the gate's list. |
| No fault of under 15 m is adopted or kept. | The biases and the map of echoes take it up. |
| Faults of under 150 m are adopted without a trial, and many in one round. | Their linear odds are good enough, and the next fit can undo them. |
| A rival is first bounded by two quadratic forms. | Most share nothing with the adopted fault. |
| Each fit is counted, in hearings gone through, and paid for at a hundred times its cost. The next may begin when the debt is under four times the wait. | The first fits for new trouble come at once. Trouble that lasts costs about 1% of a core for each region, whatever its cause. |
| A new fault of over 150 m, or a change of over 50 m, cancels the debt once, and for 30 s fits cost a fifth. | See "Amid many faults". |

Without trouble, the wait doubles from fit to fit, up to four times the price: about 20 s at the peak and 50 s on `nation`.

## What each step gained

Milliseconds a second in fits, for the first 10 s and then the rest. Single runs on a busy machine, where like runs differ by a third. Each row has those above it.

| | `nation`, 34 s | `peak` | `ordinary-day` | rough surveys | their delivery, and p95 |
|---|---|---|---|---|---|
| before | 444, 432 | 80, 30 | 21, 99 | 808, 583 | 99.6%, 27.7 m |
| No faint changes or faults; a budget with a hard limit | 407, 123 | 46, 6 | 13, 46 | 124, 50 | **83.6%**, 37.5 m |
| Many mild faults in a round | 325, 149 | 19, 5 | | 329, 111 | 95.0%, 26.2 m |
| Leans in metres; rivals bounded | | 16, 5 | | 261, 78 | 97.3%, 31.5 m |
| Two rounds at most; no trial for a mild rival; a wait that follows the debt | 203, 167 | 29, 7 | 20, 31 | 150, 212 | 99.98%, 17.6 m |

From the 11th second to the 72nd, `nation` (seed 1) then took 67. With a reflector at every site the fits went from 765 and 621 to 80 and 75, with the same delivery. `dense-faults` went from 380 and 172 to 169 and 60.

## Amid many faults

`dense-faults` has 22 faults in four regions, and most begin within 70 s. With the budget alone, one region's first fit adopted 19 faults, and it never got out of debt: its fits came 9 to 23 s apart.
The first 70 s of one seed had not shown that. These are 130 s of Mode S, with the fits in milliseconds a second from the 11th. No run had a wrong report.

| seed | 9101 | 9102 | 9103 | 9104 |
|---|---|---|---|---|
| 0.6.0: fits; delivered, %; p95, m | 476; 100; 5.7 | 310; 100; 5.6 | 420; 100; 5.9 | 640; 100; 5.9 |
| the budget alone | 49; **99.86**; **8.4** | 53; 100; 6.0 | 47; 100; 6.2 | 58; **99.72**; 6.2 |
| each gross fault cancels the debt | **548**; 100; 5.9 | | | 353; 100; 6.1 |
| **only the first of a spell does** | 200; 99.99; 5.9 | 161; 100; 5.8 | 165; 100; 6.1 | 195; 100; 6.1 |

The time from a fault's onset to its verdict was not measured. In a calm region of 88 stations, a fit begins within 2 s of a step of 500 ns.

## A region that is losing reports

The budget proved too hard on real trouble. A region with many gross faults ran up a debt of a minute, and was then fitted every 10 s with a wrong story.
An edit that put 26 of 260 sites 1 km off delivered 79%, for 0.6.0's 97. So did 90 stations amid many clock faults, of which eight at a time stamp at random. These are Mode S alone; the last column is the fits' CPU in ms a second.

| | the edit, % | those 90 stations, three seeds, % | `nation-attacked`; echoes at every site |
|---|---|---|---|
| 0.6.0 | 97.0 | 92.2, 95.3, 94.7 | 706; 621 |
| the budget | 78.9 | 86 and 80 on the last two | 179; 165 |
| a fit with gross news costs a twentieth, and cancels the debt | | 90.3, 85.9, 85.4 | |
| no budget | | 93.7, 93.1, 90.8 | 466; 716 |
| **no debt holds back a region that is losing reports** | 95.7 | 92.2, 96.2, 92.6 | 267; 162 |

It is losing them if three of its stations are barred, or a tenth of its replies fit nothing. Echoes at every site do the latter for good, so it counts only when new, or within 6 s of a gross fault. Shedding turns the rule off.
Those figures are with no bound. Trouble that never ends was then fitted without end, so amid gross faults the rule now lapses at a debt of 20 s. At 30 s, `TroubleThatNeverEndsGetsFewFits` still failed. With the bound, the edit delivers 94.6%, and those three seeds 92.8, 91.2 and 91.5% of both modes.

## The price

Of the 0.05 point of delivery that the gate and the fits may spend, `ordinary-day` took 0.08 in its first minute on one seed, where its sparse regions wait for a fit; the peak and `nation` took none.
**Heights are a miss.** In a first minute, up to half a point fewer Mode S reports have one, and on `nation` 1 to 2 points fewer Mode A/C reports, probably since doubts shrink only at a fit.
Over 22 s, neither a price of 12 µs for 30 nor taking every small change gave those back: 24.0 and 24.2%, for 24.3, and 25.5 before. The horizontal p95 rose by up to 4%.

**Rough surveys first gave too small an ellipse:** it held 88%, and with cheaper fits 59%, for 0.6.0's 95%. The sites that are over 15 m off were corrected sooner, so they no longer widened it, and nothing stood for the many smaller errors.
Now every station gets up to 15 m more once 5 to 25% of the sites have been moved, and a region with a fault for every eighth station gets no discount. Of Mode S, over 30 to 60 s:

| surveys to | delivered, % | p95, m | in the ellipse, % | fits, ms a second |
|---|---|---|---|---|
| 30 m, seed 11 | 99.67 → 99.70 | 28.1 → 20.1 | 95.0 → 99.99 | 724 → 156 |
| 30 m, seed 12 | 99.82 | 21.1 | 99.2 | 172 |
| 12 m, seed 13 | 99.99 → 100 | **12.3 → 14.3** | 98.2 → 99.9 | 125 → 110 |

`rough_survey_costs_sevenfold` **still fails:** it fell from 6.7 or more times the CPU to 3.6, and with `--echoes` from 10.5 to 3.3, where 3 would pass. `dense_network_cost_grows_fast` passes, at 2.0. Each of some 100 adopted faults is still set against every other fault (`Tally::moved`).
[One spread for all sites](rough-surveys.md) has since mended the first, and replaced that allowance.

With 60 aircraft over three hubs, the ellipse held 93.9% on the seed of `TheFitsRegionsDoNotDriftApart`, for 0.6.0's 94.2, though over six seeds it held 94.2 for 93.9. More fits did not help.
It holds 99% at first and 92% after 40 s, once the listed faults are ruled out and no longer cover for what the model lacks. Where there are several regions, a bias's own variance and 1.5 m of survey now count in the ellipse.
That gives 94.3% on that seed and 94.7% over the six, of which one still holds only 91%. The peak goes from 97.3 to 98.1%. Counting only stations of the rim, only ties, or only poorly known biases gained 0.2 point at most.

`KnownSeed.Formations2500034` turns on the last digits of such errors: it failed with three of the eight variants that it was run on, and with one earlier build. A four-station Mode A/C track with no codes is then shown twice beside its aircraft's target. The variant that was kept passes, which does not mend that.

## One fit

These came first, and are measured apart from the pace.

| change | gain |
|---|---|
| An onset's information is also the variance of its gradient under noise. So 48 draws of made-up noise go through the fit, and bound it from below (`onset_screen.h`). | 79% of onsets need no full weighing. It lost 1 of 7,900 that were kept before, and 2 of 20,100 under attack. |
| Cholesky's factor and the inverse go by four columns, and the sums by station, in the widest registers that the processor has (`wide.h`). | With the screen, 4,570 ms became 3,220 for the same fits, not side by side. |

A fit of `nation` now takes about 50 ms with 4,000 hearings and 130 ms with 27,000, against a floor of about 25. Two thirds is weighing: a fifth the onsets that pass the screen, of which a beacon's moves 96 clocks, and a tenth each the stations' sums and their standing faults.
**Weighing each fault in one region** was not built. It could save at most 30 to 45% of a fit, and each fix would have to join two or three regions' lists.

## What failed

- **A budget with a hard limit** was spent in the first seconds, on fits with few replies. The region then waited 20 s with the worst of them.
- **A wider dead zone for leans,** of 1.25 standard deviations for 0.75, changed little. The deviation was the trouble, not the zone.
- **A fixed slow pace,** of 10 s after any trouble where over nine hear each reply, was the first remedy. It delayed real faults, and left the false ones.
- **Tracking nothing until the first fits,** in networks of over 300 stations, took 18% off the first 10 s of `nation`. But codes were learned later: in the first minute of `dense-faults`, Mode A/C reports with a squawk fell from 98 to 91%.
  Holding back Mode S alone cost more than it saved, since tiles then followed every aircraft.
- **A line at 60 stations** left a region of 64 too few fits to learn air that is far from the usual.

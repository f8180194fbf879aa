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

## What failed

- **A budget with a hard limit** was spent in the first seconds, on fits with few replies. The region then waited 20 s with the worst of them.
- **A wider dead zone for leans,** of 1.25 standard deviations for 0.75, changed little. The deviation was the trouble, not the zone.
- **A fixed slow pace,** of 10 s after any trouble where over nine hear each reply, was the first remedy. It delayed real faults, and left the false ones.
- **A line at 60 stations** left a region of 64 too few fits to learn air that is far from the usual.

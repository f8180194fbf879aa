# Small or new misstamps of Mode A/C can still move an aircraft (open)

**Found by** the random worlds of [the fix for two makes](two-makes-misstamp-mode-ac.md), which has the counts.

| case | worst seen | cause | test in `KnownBug` |
|---|---|---|---|
| Several stations are off by 250 to 500 ns | 947 m | They fit each other nearly everywhere, so few are seen to be off. | `StationsThatMisstampModeAcAlikeByLittle…` |
| They begin to after they were found alike | 2.1 km | A proof lasts until plots tell against it. Among five or six stations neither make gives a plot. | `StationsThatBeginToMisstampModeAc…` |
| By a pulse or more from the start, in 7 worlds of 206 | 2.5 km | Not traced. The worst was an aircraft with no altitude. | none |

The worst figures are of the ten worlds with most wrong reports. Where neither make has five stations, no station may be named.

**What failed.** While no station is seen to be off, two makes have a chance of 0.001. At 0.008 fewer wrong reports remained, but a lone aircraft with no altitude under five sound stations lost half of its reports.

**To try.** End a proof when replies that all its stations hear stop giving plots.

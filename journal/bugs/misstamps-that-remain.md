# Small or new misstamps of Mode A/C moved aircraft (one case open)

**Found by** the random worlds of [the fix for two makes](two-makes-misstamp-mode-ac.md).

**How it showed.** Runs of reports were up to 1.2 km off if several stations stamped 250 to 500 ns late, and up to 35 km if they began to in mid-run.

**Causes.**

1. Each fix was judged alone, so a split that showed faintly in every one was never believed.
2. A plot has only the receptions that fit. Stations that were left over counted only if they missed by the same time, which they do not when plots are at wrong places. Replies that gave no plot counted for nothing.
3. For the same reason a split of 75 m seemed under 45 m, and its stations were called alike.
4. A plot's evidence took its own height for the altitude, and so lost what the altitude said.

**Fix.** The evidence is summed over places, against the altitude as sent. A split that shows at all is not ruled out. A station *dissents* if it keeps being left over, or keeps hearing replies that fit nowhere (`mode_ac/dissent.h`).
When one begins to, the proofs and the evidence of its neighbours are dropped. That replaces two narrower rules.

Each row is of the same 160 new worlds of five to eight stations and one to four aircraft, for 70 s. "After" includes [the doubt of altitudes](false-altitude-among-few.md).

| some stations are off by | wrong before | after | worst after | right before | after |
|---|---|---|---|---|---|
| nothing | 0 | 0 | | 16,242 | 16,149 |
| 250 or 500 ns | 887 | 68 | 216 m | 8,870 | 7,552 |
| 1.45 or 20.3 µs | 8 | 0 | | 7,693 | 8,537 |
| 250 or 500 ns, from 30 s on | 1,036 | 55 | 385 m | 8,388 | 4,723 |
| 1.45 or 20.3 µs, from 30 s on | 178 | 0 | | 8,450 | 5,177 |

**Cost.** After a change an aircraft needs five stations of one make, as it always did from the start. With three of eight stations 250 ns late, and no report wrong, 476 of 527 slots are filled for 511.

**What failed.** Blaming all five stations of a reply that fits nowhere silenced the five sound ones beside one that misstamps. In a crowd, garbled replies of several aircraft pass for one that fits nowhere, which cost `corridor-half` 0.7 point of Mode A/C. So those count only in quiet ticks (`Dissent.*`). Dropping the evidence at every new run of misses left too little to prove anything.

**Tests.** `TwoMakes.NorDoTwoOfSix*` and `AChangeMovesNoAircraftInSmallNetworks`.

**Still open.** Two late stations of five can fit a lone aircraft at another place all along its way. Sound stations would give the same receptions for an aircraft there, and a higher prior silences those.
`KnownBug.TwoOfFiveStationsThatMisstampModeAcCanFitALoneAircraftElsewhere` has two such worlds.

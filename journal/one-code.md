# Many thinly heard aircraft on one Mode A/C code

**Problem.** [Finding sources by their ears](ears.md) made this 2 to 3.5 times dearer. Among more than three sources at an ear, a reply of under nine stations was never dropped at once.
It was weighed against every source of its code, and some were solved and plotted for nothing.

**Choice.** It is dropped if its source is served, four in five of its receptions fit within 30 m, and nothing else of the code comes within 3 km. A looser fit still needs nine stations there.

One lane with AVX2, side by side on one core. Each aircraft sends ten times a second, and the figures are of seconds 5 to 12. One in twenty is a stranger, who appears 100 m to 3 km from a known aircraft.

| stations | aircraft | heard by | CPU, as a ratio | with [the cheaper scans](lanes-on-avx2.md) too | plots | strangers found | their mean wait, s |
|---|---|---|---|---|---|---|---|
| 100 | 250 | 7 | 0.37 | 0.32 | 1,925 → 1,763 | 12 of 12 | 0.134 → 0.134 |
| 1,600 | 4,000 | 7 | 0.39 | 0.26 | 32,277 → 28,357 | 200 of 200 | 0.145 → 0.143 |
| 400 | 4,000 | 7 | 0.56 | 0.44 | 57,724 → 42,704 | 199 of 200, as before | 0.162 → 0.159 |
| 400 | 3,000 | 25 | 1.00 | 0.90 | the same | 150 of 150 | 0.106 → 0.106 |

Every known aircraft is plotted, and no firm plot is 150 m off, with either rule. The lanes from before the ears were not timed again, so that the loss is made good follows only from these ratios.
The cost still grows with the square of the aircraft for each station: the third row takes 2.4 µs a reception on a busy machine, and the first 0.3.

**The account.** In 48 skies of 12 or 30 aircraft that answer one pulse, both rules give 27,308 reports, and one of them is 150 m off.
On seed 7, `nation-attacked`, `continent`, `peak`, `three-corridors`, `dense-radio`, `rare-aircraft`, `ordinary-day` and 266 odd networks are within their tolerances.
`formations` changed an id 21 times for 20, against a tolerance of 0. On six other seeds it has 115 for 116.

**A limit that this did not change.** One reply of a stranger 200 m from a served source, heard by seven stations, was taken for that source's with either rule. Only nine stations can show such a stranger at once.

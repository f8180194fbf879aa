# Five sound stations lost Mode A/C reports to the doubt of two makes

**Found by** an independent tester (a model): `probe.py ac:5:gnss:30:3:3`.

**How it showed.** After [the fix for two makes](two-makes-misstamp-mode-ac.md), sound networks lost up to 12% of their slots, and the worst world lost all.

**Cause.** Until stations were proven alike, each fix had to rule out two makes by its own residuals. A proof rested on the last few plots alone, which are mostly from one place.

**Fix.** A tile keeps the last few plots from each place, and sums them for the proof and for the gate (`mode_ac/makes.h`).

| slots filled, in 16 worlds | 0.5.0 | before | after |
|---|---|---|---|
| five `gnss` stations, 30 ns of noise | 528 | 497 | 528 |
| five `beacon` stations, 50 ns | 512 | 450 | 512 |
| six, of which one is 1,450 ns late | 528 | 469 | 528 |

**What failed.** The suspect was the rule that withholds a fix which passes by luck. Without it sound networks gained 0.3%, and wrong reports under two makes doubled.

**Tests.** `TwoMakes.FiveSoundStations*` and `SlowLinks.AModeAcReplyWaitsForItsFifthStation`.

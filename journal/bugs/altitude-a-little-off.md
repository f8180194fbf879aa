# An altitude that was always a few hundred feet off is believed

**Found by** the scenario `transponder-faults` (N13).

**How it showed.** About one height in nine under a false altitude is outside its bound, mostly at 450 to 800 ft of error.

**Cause.** Where the timing is too poor to tell, the replies are the same as those of a sound aircraft at the false height.

**Still open.** A bound that covered it would have to be several times wider for every low aircraft. ADS-B's own height could expose some, and is not
read. The fixes for [the ground](altitude-on-the-ground.md) and for [a second encoder](portable-with-another-altitude.md) took the share of reports
that repeat a false altitude only from 0.86 to 0.81%.

**What failed.** Withholding each height that the timing has measured, and could not tell from one 150 m off, left 70% of reports with a height at `peak`, where the target is 95%.
It did not reach the aircraft of the test, which is too low to be measured at all.

**Test.** `KnownBug.AnAltitudeThatWasAlwaysALittleOffIsBelieved`.

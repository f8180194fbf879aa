# Slow stamps failed a sound service

**Found by** an independent tester (a model): `assess_misjudges --slow`.

**How it showed.** With stamps 18 s behind UTC, `wam assess` found over 40% false altitudes, no due intervals, and every reception late.

**Cause.** It took the age of a stamp, up to 120 s, for the link's delay.

**Fix.** A station that went into reports, though nothing from it was under 1.5 s old, cannot have been late. It is dated by its hand-overs.

**Test.** `Assess.StampsThatAreSecondsSlowAreNotTakenForLateLinks`.

**Cost.** Two more passes over the receptions.

**What is left.** Stamps under 1.5 s slow, and those of a station that is in no report, still pass for a link's delay.

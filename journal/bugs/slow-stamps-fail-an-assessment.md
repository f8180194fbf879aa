# Slow stamps failed a sound service

**Found by** an independent tester (a model): `assess_misjudges --slow`.

**How it showed.** With stamps 18 s behind UTC, `wam assess` found over 40% false altitudes, no due intervals, and every reception late.

**Cause.** It took the age of a stamp, up to 120 s, for the link's delay.

**Fix.** A station that went into a report sooner than anything from it seems to have come cannot have been late. It is dated by its hand-overs. An agent's clock that is fast looks the same, and shows by hand-overs after their ticks.

**Tests.** `Assess.StampsThatAreSecondsSlow…` and `Assess.StampsOfSomeStationsThatAreASecondSlow…`.

**Cost.** Two more passes over the receptions.

**What is left.** Stamps that are slow by less than a report's age, about 0.1 s, and those of a station that is in no report, cannot be told from a link's delay.

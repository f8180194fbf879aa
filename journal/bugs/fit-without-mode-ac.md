# The verdict was fit while all Mode A/C was missing

**Found by** a reading of the code.

**Cause.** The judge counted only what lanes withhold of Mode S aircraft. A Mode A/C aircraft with no track has no name to count.

**Fix.** The judge follows the lanes' certain, precise plots that lie far from every report. Three such senders, and over a quarter of the Mode A/C aircraft, give `aircraft_unreported`.

**Test.** `Judging.ModeAcAircraftThatAreHeardWellAndNotReportedDegradeIt`. On a running cluster it [did not work at first](live-verdict-had-no-plots.md).

**Cost.** The publisher keeps each target's last place once more.

**What is left.** [The manual](../../docs/verdict.md#what-it-does-not-see) lists it.

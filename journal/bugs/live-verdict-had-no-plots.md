# A running cluster's verdict never saw missing Mode A/C, and replay's did

**Found by** a reading of the code. It came with [the check itself](fit-without-mode-ac.md), and was in no release.

**How it showed.** Where Mode A/C aircraft were heard well and not reported, `wam solve` and replay gave `aircraft_unreported`. The cluster stayed fit, so its CAT019 also differed from replay's.

**Cause.** The judge read the lanes' plots. A cluster sends those to the tiles, and takes them out of what goes to the publishers. No test of the check ran a cluster.

**Fix.** Each lane makes a sample for the verdict, which every path hands on. The judge reads nothing else of Mode A/C.

**Cost.** Up to 8 places, of 12 bytes each, from each lane in each tick.

**Tests.** `Judging.ModeAcAircraftThatAreHeardWellAndNotReportedDegradeIt` now takes the plots away as a cluster does. `Console.misstamps` shows that the sample reaches a running cluster's verdict.

# Clocks that stepped back by whole periods of the beacons stayed in use

**Found by** an independent tester (a model): a variant of `t2/minority_a_second_ahead`.

**How it showed.** Under beacons with an exact period, clocks that stepped back by a second dated what they solved a second early. It showed where four of
them heard an aircraft and four others did not.

**Cause.** Each filter goes on fitting, and afterwards such a clock looks like a sound one behind a late link.

**Fix.** The step is remembered. It shows as stamps that run back with a steady lead, or as a transmission that is heard again, later, with nearly its old stamp. A minority
that has stepped is found anew, by its deliveries and not its stamps.

**Test.** `UtcTie.ClocksThatStepBackByWholePeriodsOfTheBeaconsAreFoundAnew`.

**Cost.** None that was measured. A step during a silence that is longer than it cannot be seen.

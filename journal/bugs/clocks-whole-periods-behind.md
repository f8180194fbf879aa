# Clocks that step back by whole periods of the beacons stay in use

**Found by** an independent tester (a model): a variant of `t2/minority_a_second_ahead`.

**How it showed.** Under beacons with an exact period, clocks that step back by a second date what they solve a second early. It shows where four of
them hear an aircraft and four others do not. 0.3.0 does the same.

**Cause.** Each filter goes on fitting, and afterwards such a clock looks like a sound one behind a late link.

**Still open.** Finding the clock anew would not help, since its stamps would choose the same wrong transmission. The moment of the step would have to
be remembered; that was not built. A beacon with irregular gaps does not have the fault.

**Test.** `KnownBug.ClocksThatStepBackByWholePeriodsOfTheBeaconsStayInUse`.

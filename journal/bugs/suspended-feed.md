# After a suspension, displays got old reports as new (N18)

**Found by** a reading of the code.

**How it showed.** It was not seen on a real machine.

**Cause.** Age was carried on by `CLOCK_MONOTONIC`, which stops while the machine is suspended.

**Fix.** The steady clock of every program is `CLOCK_BOOTTIME`.

**Test.** `Suspension.AgesTheReportsThatWaitedForADisplay` moves that clock on. No test suspends a machine.

**Cost.** None. A virtual machine whose host hides the pause from all its clocks is beyond this.

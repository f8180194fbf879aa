# A publisher called itself live in ticks that were ahead

**Found by.** An independent tester (a model): `recovery/crash_after_setting_back`.

**How it showed.** After tick time was set back and all nodes crashed, a running consumer was told that its report did not exist,
and a new one got old reports.

**Cause.** A publisher was live if its newest tick's age was under 750 ms, and a negative age is.

**Fix.** The age counts in both directions.

**Tests.** `TickTime.ACrashSoonAfterTimeWasSetBackEndsNoConsumer`.

**Cost.** None.

# A gap's file was called whole, and ended where a centre's clocks had been fast

**Found by** an independent tester (a model), with `fast_boot_cuts_a_gaps_file_short.py`.

**How it showed.** During the gap, the centre ran for 200 s with clocks an hour fast. Its file lacked 885 of 1,046 reports.

**Cause.** The fetch ended at the first tick dated after the gap, though time was later set back.

**Fix.** Ticks are at least 25 ms apart, so the count of those since bounds a tick's true time. The fetch goes on until that bound has passed the gap.

**Test.** `GapUnderWrongClocks`, with [the mend of what this left open](gaps-were-bounded-by-times.md).

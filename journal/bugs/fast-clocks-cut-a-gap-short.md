# A gap's file was called whole, and ended where a centre's clocks had been fast

**Found by** an independent tester (a model), with `fast_boot_cuts_a_gaps_file_short.py`.

**How it showed.** During the gap, the centre ran for 200 s with clocks an hour fast. Its file lacked 885 of 1,046 reports.

**Cause.** The fetch ended at the first tick dated after the gap, though time was later set back.

**Fix.** Ticks are at least 25 ms apart, so the count of those since bounds a tick's true time. The fetch goes on until that bound has passed the gap.

**Limit.** The bound is loose by as long as the centre has been stopped since. A stop of over 10 s after the clocks were put right, and before the fetch, can still end it early.

**Test.** `FindingATick.OneThatFastClocksDatedDoesNotEndAGap` covers the bound; only the script covers the whole fetch.

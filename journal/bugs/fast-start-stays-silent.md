# A leap under fast clocks kept the cluster silent

**Found by** an independent tester (a model): `restore_with_fast_clocks_stays_silent`, `reboot_with_fast_clocks_stays_silent`.

**How it showed.** The nodes started an hour fast, `seq` leapt, and the clocks were put right. No report came, and none would have for that hour.

**Cause.** Tick time goes back only to after the newest report. The search for that report took any gap in `seq` but an upgrade's for missing reports, and so used the time of the leap.

**Fix.** A gap between two ticks that are both stored is a leap.

**Cost.** One more read of a tick in that search.

**Test.** `Inquiry.ALeapUnderFastClocksDoesNotKeepTickTimeAhead`.

# Playback was empty after tick time had been set back

**Found by** an independent tester (a model): `playback_is_empty_after_a_corrected_clock`.

**How it showed.** A lone node restarted an hour fast, and was corrected 6 s later. The console then had "nothing that was published" for up to 20 s that had reports.

**Cause.** Playback stopped at the first tick that was dated after the time asked for.

**Fix.** A tick that a later one is dated before is left out, as wherever ticks are found by their time.

**Test.** `RecordedLeap.HidesNothingOfTheTimeAfterItsCorrection`.

**Cost.** None.

# An archive kept reports that were never published

**Found by** an independent tester (a model).

**How it showed.** The backup timer fired while five nodes were stopped for an upgrade. Every run exited with 0, but the archive had 4 to 11 reports that no feed had, under numbers that named others.

**Cause.** The archive computed settled ticks that no node had sent. The upgrade then skipped those ticks and gave their numbers to the new engine, and later runs trusted what the archive held.

**Fix.** When a run finds a new skip among the archive's last ticks, it sets aside the reports from there on, and takes them again.

**Test.** `Archives.ReportsOfTicksThatALaterCutSkipsAreTakenAgain`.

**Cost.** Each run reads the cuts that follow the archive's end once more. Until the next run, the archive has the reports that would have been sent.

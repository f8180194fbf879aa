# An archive's timer never added reports that were stored late

**Found by** an independent tester (a model), as a lead.

**How it showed.** An upgrade left the last half second unstored, and an archive left it out. `wam prepare-upgrade` stored it later, and only a run with `--from` added it.

**Cause.** A run without `--from` looked for missing reports only in the archive's last span.

**Fix.** The archive lists the spans from which it left reports out, and each run looks at them again.

**Test.** `Archives.ATimerAddsReportsThatWereStoredLate`.

**Cost.** Each run reads one more span of reports for each such upgrade, and repeats its warning while they are missing.

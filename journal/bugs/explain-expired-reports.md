# Explain denied a reported aircraft once stored reports had expired

**Found by** an independent tester (a model): `operator/explain_expired_reports`.

**How it showed.** `NOT REPORTED` for 3 of 9 Mode A/C aircraft, asked for by squawk.

**Cause.** Targets were sought only in the stored reports.

**Fix.** Reports that are not stored are computed.

**Test.** `test_finds_a_mode_ac_report_by_squawk_when_no_reports_are_stored`.

**Cost.** Three replays in place of one, for such a time.

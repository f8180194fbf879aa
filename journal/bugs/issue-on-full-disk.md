# One failed `wam issue` stopped every later command

**Found by** an independent tester (a model): `operator/issue_on_full_disk`.

**How it showed.** After the admin machine's disk had been full once, `status`, `revoke` and others exited with 2.

**Cause.** The record of the certificate was a plain copy, which left an empty file, and one unreadable record failed the list.

**Fix.** The record is written whole or not at all, and an empty one that an earlier release left is passed over.

**Test.** `Keys.AFailedIssueStopsNoLaterCommand`.

**Cost.** None.

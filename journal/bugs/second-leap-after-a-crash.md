# A crash just after a leap made a second one

**Found by** an independent tester (a model), as a lead.

**How it showed.** All nodes started on copies, `seq` leapt, and all crashed within about a second. `seq` leapt again, which ended the feeds that had just been restarted.

**Cause.** A folder was noted as the node's own by upkeep, some time after the first reports.

**Fix.** It is noted with the sync of the first cut that the node votes for, and with the promise if history begins.

**Test.** `PutBack.ACrashJustAfterTheLeapMakesNoSecond`.

**Cost.** One more sync before a new folder's first vote.

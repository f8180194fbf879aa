# `--from-seq 1` was refused after history had begun again

**Found by** an independent tester (a model), whose `operator/mixed_histories` could no longer run.

**How it showed.** After a start on empty disks, `wam feed --from-seq 1` exited with 2, since `seq` leaps at the first tick.

**Cause.** Every number in a leap was refused, so that a consumer which resumes there learns of the break. One that asks for 1 has had no report.

**Fix.** Refused by such a history, and with no bookmark, the feed asks for the history's first number. Any other number, and any later leap, is refused as before.

**Test.** `Publishers.OnlyReportOneStandsForTheFirstOfAHistoryThatBeganAgain`.

**Cost.** One more connection to each publisher.

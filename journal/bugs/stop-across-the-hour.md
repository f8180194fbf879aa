# A feed that was stopped across the hour did not finish that hour's file

**Found by** an independent tester (a model), from reading.

**How it showed.** With `--rotate-every 1h`, the file stayed open until the hour after.

**Cause.** The last rotation was taken to be the feed's start.

**Fix.** It is taken to be the time of the file's bookmark. It has no cost.

**Test.** `test_a_file_is_finished_if_that_fell_due_while_no_feed_ran` in `tests/receivers/test_feed_files.py`.

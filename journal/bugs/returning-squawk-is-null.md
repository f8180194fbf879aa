# A squawk that returns is null for 13 s (open)

**Found by** an independent tester (a model).

**How it showed.** One aircraft squawked 2451, 2452 for 5 s, and 2451 again. 13 of 80 reports had no squawk, since f845dc94.

**Cause.** `squawk_returned_` takes a single return for two stacked aircraft. It could ask for a second, or for no alert. It has no test yet.

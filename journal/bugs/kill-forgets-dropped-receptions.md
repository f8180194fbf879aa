# A kill forgets what a full spool has just dropped (open)

**Found by** an independent tester (a model): a kill just after the spool overflowed.

**How it showed.** 34,000 receptions were lost, and no log counted them.

**Likely cause.** The count is only in memory until the next warning. No fix was tried.

**Test.** None yet.

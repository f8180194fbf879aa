# A kill forgets what a full spool has just dropped (open)

**Found by** an independent tester (a model): `kill_forgets_what_a_full_spool_dropped`.

**How it showed.** 34,000 receptions were lost, and no log counted them.

**Likely cause.** The count is only in memory until the next warning. No fix was tried.

**Test.** None yet.

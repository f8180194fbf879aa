# A backlog hardly drains with syncs of 150 ms (open)

**Found by** an independent tester (a model): `slow_disks_starve_the_backlog`, with longer syncs.

**How it showed.** It stayed at 250 to 500 receptions a second, and status said healthy.

**Likely cause.** The pace takes the jitter of such syncs for a queue. No fix was tried.

**Test.** None yet.

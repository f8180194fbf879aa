# The scrub started over at each restart

**Found by** an independent tester (a model): `storage/scrub_starts_over`. That it read through the kernel's cache was known from a reading of the code.

**How it showed.** A node that was restarted more often than a pass takes never mended a flipped bit in its oldest pack.

**Cause.** The scrub's place was only in memory, and was also dropped at each new epoch and each change of keepers.

**Fix.** The place is in the audit log, which is saved after 5 s at first, and every 30 s later. The scrub begins 5 s after a start, and drops the
kernel's cache of a span before it reads there.

**Test.** `Scrub.GoesOnWhereItWasAfterARestart`. Nothing tests the dropping of the cache, which takes damage beneath a real file system.

**Cost.** None that was measured.

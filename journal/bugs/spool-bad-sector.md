# One bad sector cost a whole spool file, uncounted

**Found by** an independent tester (a model): `clients/spool_bad_sector`.

**How it showed.** 512 unreadable bytes left 10 s unsent. The log said `lost=0`, and `--file` exited 0.

**Cause.** A file was read whole or not at all, and neither that failure nor skipped damage was counted.

**Fix.** After a failed read the file is read sector by sector. All bytes outside sound records count as lost, at the file's own bytes for each reception. A file of which
nothing can be read stays, and is tried every minute, where it used to wait for the next start. `--file` exits with an error if anything was lost.

**Test.** `Spooling.ABadSectorCostsOnlyTheRecordsThatItTouchesAndIsCounted`, `.WhatCannotBeReadForAWhileIsSentAfterwards`, `.AFlippedBitCostsOneRecord`.

**Cost.** The count is an estimate, and includes damaged receptions that had been acknowledged already.

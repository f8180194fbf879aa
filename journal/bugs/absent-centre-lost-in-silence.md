# What was dropped for an absent centre was not counted

**Found by** an independent tester (a model): `absent_centre_loses_in_silence`.

**How it showed.** A reload found one of two centres, and the spool filled. The other later lacked 240,000 of 650,000 receptions, and the log had `overflowed=0 lost=0`.

**Cause.** Accounts belonged to senders. An absent centre had none, only a rule against deleting. By reading, a new bundle also set a centre's losses back to zero.

**Fix.** Accounts belong to centres, and an absent one has one like a dead one's. `for-two-centres` now names the two. If it is empty, as 0.5.0 left it, the unnamed centre is owed everything.

The refuge has a copy, since an agent that started without its disk knew of no second centre and deleted what that lacked. The copy goes when the spool's own is deleted.
`SpoolBySeed` then showed that a new, empty disk looked like such a deletion. So the copy names the folder that had the file, by inode and time of birth. Letting it take over only when a folder was made failed one seed in 2,000.

**Cost.** A centre that was removed without deleting that file now gives errors once the spool is full.

**Tests.** `SpoolFaults.WhatIsDroppedForAnAbsentCentreIsCounted` and the four after it.

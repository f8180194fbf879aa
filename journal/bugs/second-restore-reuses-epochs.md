# A disk from an earlier restore wrecked the restored cluster

**Found by** an independent tester (a model): `second_restore_old_disk`.

**How it showed.** An archive was restored twice, as in a rehearsal, and a node then started on its folder from the first restore. The service stopped, or that one disk's history replaced that of two sound nodes under a healthy status.

**Cause.** A restore took the copy's epoch plus 1,000, so two restores from one copy used the same epochs, and the old disk's position won.

**Fix.** The epoch is the number of seconds since 2025, which is past whatever an earlier restore can have reached. With a clock that is behind the copy's epoch, it is still 1,000 more.

**Test.** `Restore.ASecondFromTheSameCopyOutranksAllThatFollowedTheFirst`.

**Cost.** Epochs have eight digits after a restore. Two restores from one copy need the admin machine's clock not to have gone back between them.

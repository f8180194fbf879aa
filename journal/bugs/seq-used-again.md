# `seq` was used again after a break in history (N4)

**Found by.** A reading of the code.

**How it showed.** After a restore, a start on empty disks, or a tick whose blocks were on no disk, numbers that consumers had
seen named other reports.

**Cause.** `seq` counts over a history that can be shortened. An upgrade's leap went by tick numbers, which are used again too.

**Fix.** At each such cut `seq` leaps to the time in microseconds, live and in replay (`recording/seq_leap.h`).

**Tests.** `Restore.FromDataFoldersAtNewAddresses`, which required an unbroken count and now requires exactly one leap;
`LostTraffic.IsGivenUpOnlyOnceEveryNodeHasLookedAndReplayAgrees`.

**Cost.** `seq` then has 16 digits, and a consumer that was promised every report must be restarted past the break.

[Folders that are put back by hand](put-back-by-hand.md) have a page of their own.

# One stale folder kept `seq` from leaping (partly open)

**Found by** an independent tester (a model).

**How it showed.** One voter went down. Later the other two were put back from copies, and it returned on its own folder. `seq` ran to 798, and then from 518 again.

**Cause.** One founder on its own folder, however old, was taken to show that nothing had been lost.

**Fix.** Own folders vouch for copies only if they are a majority, or end at the same tick as the copies. Comparing the pledged heads failed, since founders catch up before they agree. So a pledge also names the top that its folder had at the start.

**Test.** `PutBack.AnOwnFolderDoesNotVouchForCopiesThatEndElsewhere`.

**Cost.** If two folders are moved at once and the third ends at another tick, `seq` leaps though nothing was lost.

**Still open.** An own folder that ends with the copies, though history went on without it, still vouches (`KnownBug.AnOwnFolderThatEndsWithTheCopiesVouchesForThemThoughItIsStale`). Its disks look like those of a cluster that lost nothing. Leaping whenever own folders are a minority would close it, at the cost of a break in those cases too; that has not been tried.

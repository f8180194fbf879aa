# One stale folder kept `seq` from leaping

**Found by** an independent tester (a model). A reading of the code added the emptied folders.

**How it showed.** One voter went down. Later the other two were put back from copies, or emptied, and it returned on its own folder. `seq` ran to 798, and then from 518 again.

**Cause.** One founder on its own folder, however old, was taken to show that nothing had been lost. Two electors settle cuts without the third.

**Fix.** `seq` leaps whenever two electors are not known to be on their own folders. A first attempt let one vouch for copies that end at the same tick, which a stale one may.
A copy also counted as its node's own once it heard of a settled tick, even from a voter that had only been paused. For a voter it now takes a vote.

**Test.** `PutBack.OneOwnFolderDoesNotVouchForTwoThatAreNot`, `PutBack.AVoterThatWasOnlyPausedDoesNotVouchEither`. `PutBack.OneCopyAtEachStartIsNoBreak` replaces a test that required no leap for two copies,
whose disks are byte for byte those of the failing case.

**Cost.** If two folders are moved at once, `seq` leaps though nothing was lost.

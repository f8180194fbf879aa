# `wam revoke station 03 --unlisted` revoked nobody, and said that it had

**Found by** an independent tester (a model).

**Cause.** Holders are revoked by name, and only `wam issue` checked that a station's name is its id as certificates spell it.

**Fix.** Both commands make that check. It costs nothing.

**Test.** `Destruction.AnOldCopyOfTheAuthorityRevokesHoldersThatItNeverSaw`.

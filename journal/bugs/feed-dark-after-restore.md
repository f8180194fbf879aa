# A running feed stayed dark after a restore that moved every voter

**Found by** an independent tester (a model): `feed_stuck_after_restore`.

**How it showed.** Only a node that does not vote kept its address. Displays had no reports, and standard output neither went on nor failed.

**Cause.** The feed ignored the members that a node of another history named, and believes a break only from a live publisher.

**Fix.** It takes that node's list of members, and nothing else, so it finds a publisher.

**Test.** `Publishers.LearnsOfARestoreThoughOnlyANodeThatDoesNotPublishIsWhereItWas`.

**Cost.** None.

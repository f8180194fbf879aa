# A feed or an operator trusted a revoked node (open in part)

**Found by** a reading of the code. The manual stated it as a limit.

**How it showed.** Whoever held a revoked node's keys, and listened at its address, was still a publisher to a running feed. An operator's command took its settings if it claimed a later epoch.

**Cause.** Only agents were told of revocations. Other clients went by their own cluster file.

**Fix.** Version 5 of the feed protocol lists the revoked certificates in the welcome, and a feed closes and refuses those lines. A node's status lists them too, and a command strikes out the replies of
nodes that others accuse, the most accused first, so that a false accusation loses to two true ones.

**Test.** `StolenKeys.AreRefusedByAFeedThatHasHeardOfTheirRevocation`, `StolenKeys.GiveAnOperatorNoFalseSettings`. Both failed before.

**Cost.** A feed dials a centre of 0.5.0 twice, and no longer hears one of 0.4.0.

**Still open.** A feed that starts from an old bundle may hear the revoked node first, which can then accuse the others. A client that reaches no sound node cannot know. Demanding two publishers that agree
would close that, and would silence a feed that reaches only one.

**After a restore that is given up.** An independent tester (a model) showed that a feed which has reached the restored nodes refuses the old ones, until it restarts (`displays_refuse_the_old_nodes_after_the_way_back`).
The restore revokes their keys. A thief who runs those keys while the restored nodes are down gives the feed the same input, so it keeps refusing, as agents do. The guide now says to restart it.

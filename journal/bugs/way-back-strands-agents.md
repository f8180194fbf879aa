# The way back from a restore stranded every agent

**Found by** an independent tester (a model): `way_back_strands_the_agents`.

**How it showed.** Once the restored nodes had run, agents refused the old ones as revoked, also with new bundles.

**Cause.** An agent forgot what it had learnt only if its bundle's settings differed, and on the way back they are the same.

**Fix.** A bundle with new keys also starts afresh.

**Cost.** Agents cannot return by themselves, since that would undo a revocation. New keys beside an old cluster file make an agent forget the addresses that it has learnt.

**Test.** `WayBack.ANewBundleLetsAnAgentTrustTheOldNodesAgain`.

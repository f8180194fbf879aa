# `wam up` never started again after `retire-node --no-wait`

**Found by** an independent tester (a model): `up_fails_after_a_retirement`.

**How it showed.** Every run ended with `n4 exited with code 0 before the cluster was ready`.

**Cause.** The cluster file still listed the node, and any exit was fatal.

**Fix.** The exit of a node that the stored settings show to have left is passed over.

**Cost.** None.

**Test.** `Membership.UpStartsAgainAfterARetirementThatNoCommandSawEnd`.

# After a leap in an upgrade, a dead node could not be retired

**Found by** an independent tester (a model): `retire_dead_after_leap`. It came with the rule that [silent members are awaited](silent-members-written-off.md).

**How it showed.** `wam retire-node` never ended, and status said that repair waited for the dead node.

**Cause.** The next voter sought the ticks that the upgrade had passed over, and waited for every member to say that it lacks them.

**Fix.** If those are all that is missing, the members that answer are enough.

**Test.** `UnpreparedUpgrade.LeavesNoGapForWhichADeadVoterIsAwaited`.

**Cost.** None.

# An accepted revocation stopped the service

**Found by** an independent tester (a model): `operator/revoke_with_idle_voter`, `operator/replace_two_at_once`.

**How it showed.** `wam revoke node` went through while another voter answered but did not vote. Two runs of `wam replace-node` at once shut out two of three voters.

**Cause.** Only the command checked, once, and it counted every voter that answered.

**Fix.** Each node tells the others its certificate's serial number. The proposer refuses a change that would leave fewer than two dependable voters, against the settings that the change follows.

**Test.** `Membership.NoRevocationLeavesFewerThanTwoWorkingVoters`.

**Cost.** A field in the heartbeat.

# On very slow machines, a reboot of 10 s cost etcd its quorum

**Found by** an independent tester (a model): `vote_passing_on_slow_machines_stops_reports`.

**How it showed.** Four nodes in three zones each had a tenth of a core. A voter returned after 10 s. In three runs of five, new epochs followed, with up to 8.5 s of silence.

**Cause.** Its vote was taken and given back within a second, so two nodes joined an etcd of two at once. The simulation shows that. That it is what cost the quorum is inferred.

**Fix.** No vote is given out while a voter is joining etcd, for 5 s at most. When a vote passes has no bearing on safety, so the model is unchanged.

**Test.** `Voters.OneThatReturnsAsItsVotePassesOnDoesNotJoinEtcdBesideItsSuccessor`.

**Cost.** A voter that returns and cannot join keeps its vote for up to 5 s longer.

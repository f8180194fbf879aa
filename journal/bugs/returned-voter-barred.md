# A voter that rebooted in 10 s was barred from voting

**Found by** an independent tester (a model): `returned_voter_is_barred_for_a_minute`.

**How it showed.** It came back just as its vote passed, and got none for 15 s, or 60 s the next time. Two voters shared a zone meanwhile.

**Cause.** A node that answered, did not vote yet, and then lost its vote was taken for one whose etcd does not work.

**Fix.** It has failed only if it had 5 s in which to join. **Cost.** A node whose etcd does not work may be tried once more.

**Test.** `Voters.OneThatIsStillJoiningAsItsVotePassesSoonHasItBack`.

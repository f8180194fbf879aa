# After `/tmp` was emptied, a restarted voter never voted again

**Found by** an independent tester (a model): `emptied_tmp_costs_a_vote`.

**How it showed.** The all-clear stood, and no log gave a cause.

**Cause.** etcd's sockets were made once and never checked. Open connections went on, and no new one could be made.

**Still open.** A node that finds a socket gone only warns in its log, unless its member has no vote yet. That one restarts in a new folder, which lies in the data folder if the temporary one is gone, as a unit's private one can be.

**What failed.** Restarting a voting member too. An independent tester (a model) showed with `emptied_tmp_beside_a_dead_voter.py` that this costs the quorum if another voter dies at about that time: a member
restarts without its data, so reports stopped until the dead voter returned. That part was undone. A fix must make the sockets anew under a running etcd, or keep them where nothing deletes them.

**Tests.** `KnownBug.MembersWhoseSocketsAreDeletedAdmitNoRestartedVoter`, `Etcd.AMemberWhoseSocketsAreDeletedSaysSoAndKeepsItsVote`, `SocketFolder.LiesElsewhereIfThereIsNoTemporaryFolder`.

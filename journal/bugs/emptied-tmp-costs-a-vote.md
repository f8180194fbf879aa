# After `/tmp` was emptied, a restarted voter never voted again (open in part)

**Found by** an independent tester (a model): `emptied_tmp_costs_a_vote`.

**How it showed.** The all-clear stood, and no log gave a cause.

**Cause.** etcd's sockets were made once and never checked. Open connections went on, and no new one could be made.

**Fix.** A member with no vote restarts at once in a new folder, which lies in the data folder if the temporary one is gone, as a unit's private one can be. One that votes goes on until it has kept
another voter out for 5 s while all the founders of a new epoch are there, and then restarts too. So it never gives up a vote while the cluster has a margin to lose.

**Cost.** The returning voter waits 5 s longer, and a new epoch may be founded. That left 0.6 s between reports in one run of the test.

**What remains (open).** Reports wait while etcd is founded anew. In the simulation, whose etcd at times takes 2.1 s to start, that was over 1.5 s in 2 runs of 17, and up to 2.2 s
(`KnownBug.ARestartAfterEtcdsSocketsAreDeleted…`). No fix has been tried.

**What failed.** Restarting a voting member at once. An independent tester (a model) showed with `emptied_tmp_beside_a_dead_voter.py` that this costs the quorum if another voter dies at about that time: a member
restarts without its data, so reports stopped until the dead voter returned. The sockets cannot be made anew, since etcd finds them in its working folder, which is gone too. Its URLs cannot name abstract sockets.

**Tests.** `Voters.restart-without-sockets`, which waited 60 s in vain without the fix; `Seeds/Voters.OneMayRestartAfterEtcdsSocketsAreDeleted`, which has its limit on silence; `Epochs.ASealedMemberMakesWay…`, `Etcd.AMemberWhoseSocketsAreDeletedSaysSoAndKeepsItsVote`, `SocketFolder.LiesElsewhereIfThereIsNoTemporaryFolder`.

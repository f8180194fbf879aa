# One voter behind congested links stopped reports

**Found by** an independent tester (a model): `one_node_behind_full_links`.

**How it showed.** The delay between one voter and the other two grew to 0.4 s each way. In 16 of 28 rounds reports stopped for 2 to 11 s, where cutting that voter off cost 0.2 s.

**Cause.** It was etcd's leader. Its heartbeats still arrived, so no other was elected, and no swap was answered in time. Cuts went on under the lease, but after 3 s all three gave etcd up.
A new epoch needs every elector, and so waited for the slow one.

**Fix.** While cuts are being settled, the leader gives etcd up 4 s before the others. They elect another meanwhile, and it joins them again. The script then had at most 283 ms of silence in 7 rounds.

**Test.** `EpochsUnderALease.ASlowLeaderGivesEtcdUpInTimeForTheOthersToElectAnother`. The simulation's etcd has no delays, so it cannot show this.

**Cost.** An etcd that is really broken is replaced 4 s later if cuts go on meanwhile. There is no all-clear in that time.
So if two etcd members hang and a voter dies within about 7.5 s, reports stop until it returns. That window was about 3.5 s.

**Tried.** Never giving etcd up while cuts go on was dropped on paper: a broken one would stay so until the next failure needed it.

# Settling cuts, and starting etcd afresh

**Problem.** etcd decides the order of cuts, but a node may return with an old or empty disk, and Raft
is unsafe if a member forgets. So the recording is the truth and etcd is disposable. That leaves three
questions: when a cut counts, how etcd's loss is survived, and who proposes.

## When a cut counts

A cut is settled when two voters have synced it *while members of its own epoch*. The simpler rule, any
two voters at any time, has Raft's well-known flaw: a cut of epoch 1 that is copied to a second disk
during epoch 3 can still lose to an unsettled cut of epoch 2 on a disk restored from backup.

Who the voters are is the subject of [a later entry](electorate.md).

No cut is proposed until the one before is on two disks. Without that, a proposer that reaches etcd but
not its peers could run far ahead, and etcd would have to keep a history for the others to read. With
it, etcd holds one value. The price is that a tick cannot be shorter than a commit plus a sync and two
hops; on slow links ticks simply grow longer.

## Founding

Three voters must agree on a new etcd without an election of our own. A coordinator would need a
time-out and a successor. Instead each voter pledges with a random number, repeats a digest of the
three pledges that it sees, and founds when all three digests match. The digest is also etcd's cluster
token, so members founded from different pledges cannot talk to each other. The echo is what makes a
delayed pledge harmless: without it, a voter could found on another's stale statement of its newest cut.

The first version deadlocked when an operator's order to go on without a voter reached only one of the
other two, and the absent voter then returned. The simulation found that in its first thousand seeds.

## Who proposes, and tick time

The first guess was that backups should follow 20 ms behind the last proposer, and that every node
should set its tick clock by each cut that it learns. Both were fine on one machine. On separate
machines at a continent's load (five of 4 cores, one down), a commit and its delivery took longer than
20 ms, so the voters took turns. Each change of proposer lost one delivery time, faster than a slew of
5% won it back, and tick time sank 70 to 107 ms behind the wall clocks. At the same time the lanes took
every core and starved etcd, which for a second and a half settled only 9 ticks.

Three changes went in together: a cut that is slightly behind a node's own estimate no longer sets it
back, backups wait 40 ms, and lanes run at a lower priority than etcd and the node's own thread. One
run each, same seed and machines:

| | p50 age | p99 age | maximum | receptions sent again |
|---|---|---|---|---|
| before | 166 ms | 782 ms | 1,250 ms | 4.8% |
| after | 164 ms | 299 ms | 964 ms | 1.5% |

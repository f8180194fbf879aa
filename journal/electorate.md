# Naming the electors in each cut

**Problem.** Release 0.2.0 took the voters from the settings, which take effect unsettled and travel without their
cut. With slow disks on two nodes, a retired voter and one wiped disk, three voters founded an epoch 2 s in the
past: in `tests/voters/run retire-and-lose-disk` it exports 97,211 of 97,410 acknowledged receptions. The same
release was still silent after 60 s in `retire-and-kill`, `restart-beside-dead` and `lose-zone`.
The rules are in [Consensus](../docs/consensus.md).

## Where the voters are written

| option | outcome |
|---|---|
| Keep the settings, and require that the pledges reach the cut that carried them. | Mends that run. It leaves Raft's known flaw of single changes: two unsettled changes from different epochs can share one founder, whose disk may be the bad one. Rejected on paper. |
| Adopt settings only once they are settled. | A node that has been away cannot tell whether it missed a change between its settings and a cut. The proof needed the order of two files on disk, and a damaged settings file broke it. Rejected on paper. |
| A Paxos of our own in place of etcd. | Would save about 150 ms in an election, and need these same rules against old disks. Not built. |
| **Each cut names its electors** (df6a567). | About 8 bytes a cut. Settling and founding are functions of one cut, and the model has no settings at all. |

The last also parts two things that had been one flag. Being a voter is heavy: a publisher, a copy of the reports, and a
cut that carries the whole network description. Being an elector costs nothing, so it can change after 3 s.

My first draft had a change settled by the old electors alone, and the first cut of an epoch by the new. Writing the
argument found a counter-example to each. Spin finds the second in 25 million states: a change that is not settled,
an epoch on top of it whose cut the new electors settle, and then a founding by the old ones that never saw it.

## The epoch's number

It was not synced. If one epoch made no cut, and only n1 synced the first cut of the next before the power failed,
the other two could go on under the lower number, and n1's dead cut outranked all their work when it returned. With
the sync taken out again, the simulation's `power-loss-in-a-founding` fails on its first seed. The promise must be
on every founder's disk, so a founder whose disk takes no write now holds up a founding, and status names it. That is one
reason why an elector whose disk has stopped counts as absent.
Two disks would do against reuse of a number, but not against votes in the old epoch.

## Dropping an absent elector

With n1 dead, n2 could not restart: n2 and n1 might have settled a cut that n3 never saw. Once a cut has dropped n1,
they cannot. This has a price that no design avoids. If n2 and n3 may go on without n1 while one of their disks is
bad, then n1 and n3 may not go on without n2. So a voter that was cut off for over 3 s, and heals while a second one
is down, now waits for that one, where 0.2.0 went on. A voter that was killed never could help, since rejoining
needs etcd's quorum. I took death to be the commoner case. 3 s is above a restart (under 1 s) and a 2 s pause.

## Passing a vote on

The other way to make before breaking was a separate state for a candidate, which joins etcd and nothing else. It
would have left the publisher to start cold after the switch. A fourth voter needs no new state, and warms up both.
It costs a second cut with settings, and a cluster file still has to name exactly three for older programs.

Four seats in etcd need three for a quorum. So the former voter keeps its member running until the others have removed
its seat: stopping first would make one more death fatal, which is what `retire-and-kill` did. The all-clear
waits for that removal too. Without it, 2 of 80 simulated losses of a zone struck in between, and left two seats of four.

## What the simulation's etcd lacked

A member that catches up by snapshot serves no client for 5 s ([etcd](etcd.md#rejoining)), and founding takes up to
2.1 s. With both added, restarts in turn gave 3.2 to 3.3 s of silence in three seeds of four, as real processes had. Counting a
vote only once its own port answers removed that, so a restarted node may take 5 s longer to be healthy. It left 1.4 s in
two seeds, from another cause: both of a feed's lines had died with no reset, and it waited over a second before it dialled the
third voter. It now does so after 400 ms with no tick from anyone.

## The model

The first version kept every old disk and every vote, and three cuts in two epochs did not finish in a minute. An
empty disk allows all that an old one does, votes matter only until a cut is settled, and the first three nodes are
alike. That left 0.5 million states.

Its first two counter-examples were the model's own. In one, an etcd that had ended two lost disks ago still
admitted members. In the other, the invariant covered cuts that are settled only through a descendant, which a
dead fork of a middle epoch may outrank harmlessly.

Four cuts in three epochs are out of reach, so rule 1's need for the *next* electors rests on the argument and a unit test.

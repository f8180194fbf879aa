# Simulating the cluster

Real processes take a minute for each fault and never fail the same way twice. The cluster's logic
does no I/O, so it can run on simulated time instead: the real nodes, recordings, engine, station
sender and feed merger, with models only of the network, the disk, the clocks and etcd.

## What is checked, and when

The obvious check of durability is to look at the end. That misses a node that acknowledges too early,
because the second copy follows a millisecond later and repair covers the rest. So a run also stops at
the instant when a tick is first published, copies only what each disk has synced, and counts the
copies of everything acknowledged so far. At first these audits came at random times, and 200 seeds
missed a planted "settle on one vote". Timed to a publication, seed 29 caught it.

The audit finds the chain of cuts by hashes with its own code, so that a mistake in `History` cannot
hide itself. Replay and export are checked on top of that.

Status is a promise too. A run ends when status says that one more failure would be survived, and the
audit then requires two copies of everything.

A single fault must also be quick: no gap in the feed and no wait for an acknowledgement over 600 ms.
In simulated time that is an exact test, which a shared machine cannot give.

## Planting bugs

Switches in the product were out. Imitating a bug from the shell (a store that lies about its sync)
tests the imitation. Instead the build copies one source file with one edit and links it ahead of the
library. If the source changes so that the edit no longer applies, the bug's test fails.

My first version only required some seed to fail. Two of the seven bugs were then "caught" by the
same seed with the same message, and that seed failed without any bug. Each test now also runs its
seed on the sound program.

"A paused proposer writes an old cut" was not caught at first, because my etcd model sent a swap the
moment it was asked. A request now spends half a millisecond in the node's own member, where a pause
can hold it.

## What it found

| fault | what went wrong |
|---|---|
| `go-on-without` reaches one voter, then the absent one returns | The voters' pledges never matched again, and the cluster stayed down. |
| a node returns with an empty or old disk | Status said "survives one failure" with acknowledged blocks on one disk (17 of 400 seeds). My first fix exempted a cluster's first four ticks, and 2 seeds in 5,000 found that. My second trusted the first settled tick that the node heard of, which may be a stale voter's, and 3 in 6,000 found that. |
| any restart after the first checkpoint | No checkpoint loaded. Two structs were named `engine::Sighting`, and the linker had mixed their templates. No unit test showed it. `scripts/find-twin-types` now does. |
| a lane crashes or is disputed while a new engine warms up | The upgrade never finished. |
| the new engine crashes in the last ticks before the switch | Reports stopped for good, since the skip was taken to be the old engine's. |
| all nodes restart before a new engine's first checkpoint | No node knew where to start. |
| every node's wall clock steps an hour ahead for a second | Tick time jumped with them, every reception looked old, and reports would have stopped for 20 hours. A jump now stops at the agents' time. |
| an engine switch | The feed client shunned both new publishers for 0.9 s. |
| all lose power, and a node that does not publish has the newest checkpoint | The stored reports had a hole, so a consumer could not resume. |

None of these lost an acknowledged reception or forked the feed. The core of cuts, votes and epochs
passed its first thousand seeds unchanged.

Two of 10,000 seeds still fail at c309e5e. In seed 325 a new calibrator leaves three of six stations
unusable for good. I blamed the tolerance on delivery times for a periodic beacon; setting it to zero
changed nothing, so the cause is open. In seed 1378 the third node takes 1 s to compute 57 ticks of one
lane, and I have not found what it waits for.

## What it missed

Real processes found two things that the models were too kind for. etcd's deaf leader doubles the
stall (journal/etcd.md); the model now has it. And a station sender that had spent its budget for
sending twice seems to have moved to the dead gateway during an election and stayed for 2 s, which
made 77 reports 1.1 s old.

Streams in the model are not TCP: a one-way cut leaves the other way flowing. Jobs do not interleave
inside, so data races are left to the real tests. The tiny world never overloads a node.

## Long runs after a retirement

`simulate --seed 5001 --seeds 100 --rounds 15` failed seeds 5049, 5056 and 5071 at fdb9f5c. In each, one
fault held up acknowledgements for 1 to 5 s, while the feed's longest gap was under 300 ms. A trace of the
agents' lines showed the same state in all three: the second line led to a node that had been retired 10 to 42 s
before. That node answers keep-alives and saves nothing, so one fault took both lines.

The model was wrong. Every real sender is a `station::Link`, which asks for the members every 5 s
and drops a node that is leaving. A node stays leaving for at least 200 ticks, and in 200 simulated retirements for
7.4 to 11.2 s. The model's agents never asked. They now do, and order the nodes with the product's `GatewayPlan`.

Making the retired node exit, as a real one does, was the other option. It would assume that the exit
is prompt, so the model's still runs for ever. To compare, a node was retired, and another cut off as soon as the first was removed:

| agents | runs with a wait over 600 ms | longest wait |
|---|---|---|
| never ask | 16 of 40 | 5,137 ms |
| ask every 5 s | 0 of 160 | 298 ms |

`MendedBug.AgentsLetGoOfARetiredNodeBeforeItStopsSaving` keeps the case. It also fails if the product asks only every 30 s.

The old model tested by accident what takes two faults in the product: a gateway fails while the second line
cannot save. The traces show three weaknesses there, since [mended](bugs/gateway-failed-while-second-could-not-save.md). No third node is dialled while a contest between
two useless lines spends its 1.5 s. A rival that refuses is tried again every 20 to 50 ms, which empties the budget. And a
blind move can land on a busy node and stay for 2 s, although a sound line has opened.

## A voter that knew none of its peers

In seed 5280 with 15 rounds, a voter lost its disk in a power cut of all nodes, and its cluster file named only
peers that had since been retired. Settings were sent only in answer to a heartbeat, and it sent none to nodes that it
did not know. An epoch needs all three voters, so the cluster stayed down.

Now each voter sends the settings every 2 s to any member that is out of reach. They go on the bulk link, and only from
the three voters, because they hold the whole network description. Neither the wire nor the rules of admission changed.
A port already admits a node whose id is too new for its settings, and a link leads only to a member whose
certificate is not revoked.

Answering a heartbeat from an unknown node was the other option, and was not built: the receiver has no address for it.

`MendedBug.AVoterWhoseFileNamesOnlyRetiredPeersRejoinsWithAnEmptyDisk` fails on all 6 seeds without the change. It has to stop
the retired node, or that one tells the voter the settings and hides the fault.
`Membership.AVoterWithAnEmptyFolderRejoinsWhenNoPeerOfItsFileIsLeft` does the same with real processes, and fails without it too.

## The last failing seeds

| seeds | cause | mended by |
|---|---|---|
| 307631 at f103fdd | A node restarted while no ticks were settled, and ran its clock on from its last cut, 5.3 s old. Before its first look at the other clocks, the ticks that it computed again seemed live, and a new consumer started on them. | A publisher is live only while it has enough witnesses of the time (9134291). |
| 305996, 306877 at f103fdd | The simulation restarted a new member that had no machine yet. | It passes over that member (9134291). |
| 400048 after those | The simulated operator ended an upgrade while all nodes were down, knowing only the first members. An added voter kept the old engine, so a retired one rightly stayed. | It goes on until the cluster has switched (3587145). |

## Four failures that had been left unexplained

A seed fails only on its own build, so each was built again from the commit that showed it. Three of those commits were later
rebased, and are named here by what they became. The cause of all but the last was confirmed by making only its fix on that build.

| seed, build | cause | mended by |
|---|---|---|
| 605400, e382d60 | After a cold start, a node's first request for some blocks went to a holder that lacked them. A request was not repeated while *any* answers came. They never stopped, because the blocks that it did have left its cache after 6 s and were fetched again. | Only answers to earlier requests count (8a02bf0). |
| 575, just before 5179956; 41000, 6e203b1 | The same for results. Nodes kept starting tiles again from the checkpoint, and each time sent results of the same first ticks, which passed for an answer on its way. | Only results that get further count (0ac0e1e). |
| 26019, just before f72fb0f | A disk was lost before the first cut, and the all-clear came with a block that it had confirmed on one disk. Nothing was lost, but acting on that word could have lost it. | f103fdd, and [the general case](all-clear.md#a-confirmation-outlives-its-disk). |
| 101956, likewise | The simulation restarted a member that had no machine yet. | 9134291. |

The first three are of one kind. "Ask again only when there is no progress" needs a measure of progress that is bounded for each
request. ed6a357 had ended the restarting of tiles, so 800 seeds with the faults of 575 and 41000 passed while the flaw remained.
Both rules now have unit tests, which need no seed. The other places that wait while answers flow count blocks, cuts or bytes that only rise.

Of 2,000 seeds at 5d5de1a, 721203 then held up receipts for 753 ms. An agent had spent its budget for contests during the cold start, and moved
to a sound gateway. When that was cut off 1.3 s later, it waited out the 2 s between blind moves. A move that has proved good now lifts that limit.
The 12,500 seeds from 800000 pass, on three later builds.

## 10,000 seeds before 0.5.0

Of the seeds from 5700001 at 24e9d07d, one failed, and it lost nothing: in 5707720 [an agent stayed with a flapping gateway](bugs/agent-stayed-with-a-flapping-gateway.md).
So did one of 10,000 from 7800000 at 0206dd97: in 7801133 [a backlog drained slowly](bugs/slow-backlog-after-a-stop.md).
That looked rare only because its conditions are seldom drawn together. A scene that always has them failed a third of its runs. With the mend, the 500 seeds from 5800001 pass.

## Open: one node with a full disk

A cluster of one node drops the reports that it cannot store while its disk is full, and has no peer to repair them from. A consumer
that resumes there gets an error. `--nodes 1 --fault full-disk resume-feed --rounds 15` shows it.

## Seeds do not keep

Any change to the cluster's code changes the order of events, and so gives each seed another course.
A mended bug therefore keeps its list of faults, run on several seeds, instead of one number.

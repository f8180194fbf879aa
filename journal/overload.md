# Overload

**Problem.** Storing and cutting go on when the engine cannot keep up, so reports would come later and
later. What is dropped must be in the recording, or replay would differ.

[Putting traffic off](#putting-traffic-off) is the present design, but [a window of credit](credit.md), and then [one rule](one-rule.md), have replaced its controller. The sections before it are of the first, which shed whole ticks.

The proposer reads from the heartbeats how many ticks the best publisher is behind, and writes a level
of shedding into the cut. The lag is counted in ticks and not in time, so that an election, in which no
ticks are made, is not taken for overload.

## A fixed limit of 40 ticks

Three separate machines of 4 cores carried a continent (1.5M receptions/s), using 2.3 to 2.5 cores each.
Each node and its etcd member were then confined to one core for 20 s. One run, commit 255e57a:

| | before | overloaded | after |
|---|---|---|---|
| largest node | 789 MB | 958 MB | 1,392 MB, then 1,056 MB |
| slowest report of a second, from its tick | 130 to 340 ms | 765 to 3,479 ms | under 340 ms within 2 s |

All 82,482,863 receptions were acknowledged. Reports came in bursts, with gaps of up to 5 s.

Reports up to 3.5 s old went out, with their true times. A cut can shed only its own tick, and the 40
ticks that are already cut when the limit is reached take 2.5 times as long to compute.

## Options

Dropping late reports at the publisher is not open to us, because `seq` must have no gaps and must not
depend on a machine's speed. So the decision has to be made before the tick is cut.

| option | verdict |
|---|---|
| Add no blocks to cuts while the publishers lag, so that the receptions age and the engine drops them | This was my intended remedy, and I did not build it. It holds back acknowledgements, so agents resend and the load grows; and a dead engine would stop storage. |
| A lower fixed limit | The wait is the limit times the slowdown, so no one limit suits both a stall and a threefold overload. |
| A limit that follows the publishers' pace (kept, 41d4b63) | By Little's law, what they finished in the last 750 ms is what may wait for 750 ms. |

I had feared that shedding early would cost reports in mere stalls. It costs few: an aircraft replies
six times a second, and its slot needs one reply. What does waste work is shedding every other tick, since
a reply's receptions come over three or four ticks. So shedding goes on until the lag is gone.

`bench/overload.py --seed 41`: `dense-radio`, which needs about 2.4 cores, with all three nodes and etcd on
one core for 20 s, on a machine that was busy with other work. One run each:

| | delivered, whole run | worst 5 s | reports over 1.5 s | oldest |
|---|---|---|---|---|
| fixed limit | 58.7% | 1.6% | 8,350 | 4.7 s |
| by pace | 81.9% | 42.2% | 1,900 | 2.4 s |
| by pace, also measured over the last 250 ms | 76.9% | 35.9% | 3,350 | 2.6 s |

The last two are within the noise of that machine. The short measure was kept because in a model of the queue
(`shedder_test.cc`) it cuts the first wait of a sudden threefold overload from 1,175 ms to under 1,100.

Splitting each late report's age showed two more causes:

- Up to 1.1 s of it had passed *before* its tick, because the starved gateways and etcd were slow too, and
  the engine waits that long for late links. A tick that sheds now drops what is over 450 ms old (1fea19b).
- On twelve separate machines, reports reached 2.1 s with little shedding. The lag was that of the *best*
  publisher, and a consumer hears only two of the three. It is now that of the second best. I did not prove
  that this was the cause in that run; the simulation shows the gap.

## Ticks that stretch

A tick counted for at most 75 ms of lag, to spare the long one after an election. But a starved machine
stretches all its ticks. In one trace three in a row took 229, 224 and 479 ms, none shed, and their reports
were up to 2.7 s old. A long tick now counts in full unless the publishers had caught up by its end, as they do in
an election (9495872).

`bench/overload.py --seed 41`, on `continent` cut to 70% of its area, stations and aircraft. That needs about
2.2 cores, and got one, which other work shared. One run each:

| | delivered, whole run | worst 5 s | reports over 1.5 s | oldest | largest node |
|---|---|---|---|---|---|
| at most 75 ms a tick | 68.8% | 34.9% | 19,523 | 2.4 s | 710 MB |
| in full while behind (kept) | 68.8% | 28.1% | 0 | 1.1 s | 700 MB |

Ages were back to normal in the first second after it. Every reception was acknowledged, and replay matched.
At three times capacity, before this change, taking in and storing used the whole core, and there were
no reports for up to 8 s at a time. Storage goes first on purpose.

## Timers that fed it

A voter was killed on a continent with a connection for each station, on a machine with more work than
cores. An engine bug crashed the publishers too, and the cluster had not recovered 12 s later. One node dropped
66,000 messages for another. Two timers had filled the queues with copies:

| what was repeated | before | now (165a411) |
|---|---|---|
| a catch-up's fetches, 40 ticks ahead | after 60 ms, for all of the node's lanes | only for the new lanes, and only once answers have stopped |
| a block that was not yet durable | after 100 ms, to every store | not to a store that is still confirming earlier ones |

Both rest on the links keeping order: while earlier answers come, a later one is queued and not lost. A
window on the fetches was the other way, but any size that suits loopback starves a distant node. Sending only
the next tick's again would cost a round trip a tick after a holder's death.
[The runs](redial-storms.md#a-node-dies-under-the-crowd) had other changes in them, so no gain is known for these alone.

## Old reports after an outage

When two voters fail, the last tick or two may be cut and not yet published. They come out when the cluster
returns, with their true times, and as old as the outage was long. Skipping them was considered, and not built:

| option | why not |
|---|---|
| A publisher drops reports that are old by its clock. | `seq` would depend on a machine's timing. |
| A later cut declares those ticks empty. | One of the two may have published them just before it died, and remembers nothing. A consumer would get one `seq` for two reports. |
| The same, if all three voters return without a restart and say that they have not. | Safe, but only for pauses and partitions, and it makes two voters that could serve wait for the third. |
| Sync "about to publish tick n" first. | A sync more in every report's age, and the mark would nearly always cover just these ticks. |
| The feed client leaves them out. | Done for UDP and SBS, which feed displays, from 5 s. Standard output promises every `seq`. |

## A vote passes on at ten million a second

[Since mended](moving-work.md). On 24 separate machines of 4 cores under `headroom` (10.8M/s, seed 20140, commit e82e5d9), a voter was killed 3 s
before the load began. Both runs went the same way, and delivered 13% and 6%:

| second | what happened |
|---|---|
| 3 to 7 | Reports flow, mostly under 600 ms old. |
| 7.4 | The vote passes to n4, 10 s after the loss. |
| 8.6 on | The two old voters log that n5, n6 and then a dozen others do not keep up, and drop messages to them. |
| 13 on | In the second run, nodes take the voters for out of reach. |
| 14 to 16 | The last reports. None comes in the 14 s that are left. Storage goes on. |

With the kill at 19 s of 30, so that the vote passed only at the very end, 99.87% was delivered (seed 20142).

My reading, not proved: a voter of a large cluster runs no lanes, so n4's move to other nodes. Each of those fetches the whole
checkpoint from a voter, which is larger than a link's share of the queue. The voters' links fill, their heartbeats are late, more lanes
move, and more nodes fetch. At beaac69, 22 machines held this load with one down, but it was not recorded whether that one was a voter.

At 1.5M/s it does not happen: twelve nodes on one machine, with a voter down, delivered 99.95% (`bench/live_cluster.py --scenario continent
--nodes 12 --down --seconds 35 --seed 22020`).

The options were to leave the new voter its lanes, to move them one at a time, to fetch only the lane's state and the
clocks, or to fetch from the lane's other copy.

The same campaign showed that six machines hold less than 0.1.0 did: 95% at 3.0M/s, where it gave over 99% on other seeds. They shed from
there on, yet still give 92% at 7.5M/s, so the limit is not the lanes. I suspect the pool of garbled replies in the publisher; it was not profiled there.

## Fewer ticks while shedding

**Problem.** A continent on six machines, each confined to one core beside a busy loop, was silent for 2.7 and 11.4 s, and gave 13,767 reports
over 1.5 s old. Its ticks took 100 to 500 ms. One starved node also delivered less than 0.2.0.

It shows with `continent` cut to 40% (seed 41), on one node that has one core and needs nearly all of it, when two busy loops join it. With every tick
forced to shed, that node still used half the core: 70% of that to take in and store, and 28% to compute. So under starvation shed ticks are
published barely faster than they are cut. One checkpoint puts the lag over 650 ms, and it stays there, with everything shed.

Each run counts the reports from the start of the starvation to 8 s after its end. The machine had more work than cores, so runs differ widely.

| one node, starved for 6 s | runs | reports, thousands | runs with reports over 1.5 s | longest silence |
|---|---|---|---|---|
| 0.2.0 | 4 | 63 to 65 | 0 | 1.1 s |
| before | 10 | 51 to 66 | 4 | 2.3 s |
| glibc keeps its memory (`MALLOC_TOP_PAD_` and both thresholds) | 4 | 48 to 64 | 3 | 3.1 s |
| compute threads not niced | 3 | 42 to 49 | 3 | 3.1 s |
| a cut's level counts its own length | 7 | 49 to 65 | 4 | 2.9 s |
| ticks of 100 ms while all is shed | 3 | 63 to 65 | 0 | 0.8 s |
| and of 50 ms while the surplus is (kept) | 3 | 65 to 67 | 0 | 0.7 s |

That flatters the last two, whose checkpoint can move past the 6 s. Longer runs, in pairs side by side, before and after:

| | reports, thousands | over 1.5 s | longest silence, s |
|---|---|---|---|
| one node, 16 s | 75 to 112; 110 to 92 | 1,579 to 0; 0 to 0 | 3.0 to 0.3; 0.7 to 1.8 |
| three nodes on three cores with nine busy loops, 12 s | 70 to 73; 74 to 84; 89 to 93 | 1,934 to 4,289; 442 to 717; 594 to 0 | 1.3 to 1.6; 0.9 to 1.7; 0.7 to 0.4 |

So one node gains, and three deliver a little more but are no less late or silent. The price is that
whatever is counted in ticks takes up to four times as long meanwhile: an elector whose disk takes no cuts is out of step after 4 s and not 1.
A test showed that with no publisher at all, where cuts shed without any overload, so ticks are not stretched then.

**It was taken out again;** commit e6c957f has it. On the six machines, with other seeds, the silences were 1.9 and 17.1 s, though the late
reports fell to 1,274. It also failed two tests of disputes, which require the usual pace of ticks once reports go on.

## Putting traffic off

**Problem.** The model was wrong. A tick was shed only after its receptions had been decoded, sorted, sent, synced and packed, which
is most of a starved core. And it was shed whole, so reports came in bursts.

Now gateways refuse a share of fresh traffic as `too fast`, which every released agent answers by sending it later as backlog.

| what to admit | verdict |
|---|---|
| Some lanes or addresses | Not built. Reports would fall in proportion, and aircraft would vanish for good. |
| Frames by a hash of their bits | Not built. An aircraft in level flight repeats its frames, and no run would ever be whole. |
| Windows of the agent's wall clock | Only for a station with no calibration. Links differ by as much as a window is long. |
| Windows of network time (kept) | Replies stay whole. With six replies a second, a share s fills a slot of 1 s with a chance of 1 - exp(-6s): 70% at a fifth, and over 99% in a slot of 5 s. |
| Store everything, and thin only the engine's input | Not built. It would keep the archive current, but storing was the larger cost. |

A run is acknowledged only whole. So of a run that is partly in a window, or holds a beacon, the gateway stores just those pieces,
under their own numbers, and refuses the run. They are stored again with it, and an export gives them once.

### The controller

Three nodes under 40% of the continent, each stopped for two thirds of every 20 ms (`bench/overload.py --times 3`), on a machine
that was full of other work. One run each, so only large differences count:

| | reports kept | longest silence | late |
|---|---|---|---|
| The share is the publishers' measured pace, corrected by the lag; only while compute threads never rest | 43%, 36% | 1.8, 2.7 s | 11,638, 6,055 |
| The same, counting the lateness of the node's own thread too | 65% | 1.1 s | 3,970 |
| It falls by a factor and rises by steps (kept) | 45%, 37% | 1.4, 0.7 s | 930, 957 |

- I had taken overload to show in the compute threads. It shows first in the node's own thread and etcd: ticks stretched to 119, 190,
  520 and 676 ms while the compute threads were often idle. One stretched to 1.2 s, so the cut that would have brought relief could
  not be made. Hence the gateway's own reflex, and a level that is decided at the cut's own time.
- A measured pace is too noisy. Heartbeats, long ticks and windows all come in lumps of 50 to 270 ms, and the share swung between 3
  and 84%. It also aimed at the wrong thing: a share of 20% gave 85 to 95% of the reports, and 50% tipped the cluster over.
- A fall is from the share of the ticks that wait, not from the present one. Otherwise the loop's delay drives it to the floor.
- The simulation's slow processors showed that a fifth of the traffic was still taken in for ticks that were shed whole. At five
  times capacity that alone kept the lag growing, to 9 s. The share is now at its floor meanwhile.
- Long ticks had failed before because they also struck a stuck engine. They now follow the share, which needs busy processors.

The continent on six machines of 4 cores, with shared connections. Each node was confined to one core beside one to four busy loops,
for 17 to 20 s at a time. It then got 0.22 to 0.49 core, where it uses 1.0 to 1.8. One run of 75 or 100 s each, with two or three such spells:

| | delivered, whole run and worst 5 s | longest silence | late, and oldest |
|---|---|---|---|
| shedding whole ticks | | 11.4, 17 s | 13,767; 3.5 s |
| the share rises 8 points a second, or 50 when the lag is small | 85%, 58% | 1.0 s | 3,617; 1.8 s |
| it rises by 15% of itself, and falls from 250 ms when starved (e6ea4aa) | 69%, 33% | 1.0 s | 30; 1.7 s |
| and windows twice as often from 60% (kept) | 72%, 44% | 0.8 s | 73; 1.7 s |
| a quicker rise, falls from 375 ms, and false alarms taken back | 82%, 62% | 0.8 s | 2,548; 1.9 s |
| the same, with falls from 325 ms once rationing, and shorter windows (kept, dc9f2aa; 62 s) | 88%, 72% | 0.6 s | 0; 1.3 s |

In the fifth, a true alarm was taken back, because shed ticks had counted as work done. No alarm is now taken back on starved nodes.

One node on one core, with 32,000 aircraft of a second generator and two busy loops for 6 s, delivered 92 and 87%. It had given 11 to
58%, and 0.2.0 43 to 75%.

What may still be late comes from the first second. A quarter second of whole ticks has been cut before an overload shows, and cannot be
taken back, since some node may have computed them. A lower limit would mistake checkpoints for overload.

## The tails of a cluster that holds its load

On `headroom` with twelve machines and no fault, each node logged when each stage of each tick began and ended. An ordinary tick
is published after 55 to 100 ms. In a checkpoint's tick:

| cause | cost | remedy |
|---|---|---|
| A voter saves the calibrator, 4 MB, into pages that are new from the system. | Its lanes began 70 to 85 ms late, and tiles wait 60 ms for a second copy. | The allocator keeps freed memory: 20 to 60 ms. Voters are 130 to 230 MB larger. |
| The slowest node's step of the tiles. | 120 to 160 ms. | The same: 30 to 60 ms, and 120 to 170 in two checkpoints of seven. My guess is the corridor's tile, which is saved on one thread before its result is sent. |
| Each voter fetches some 60 MB as fast as the links go. | Not measured alone. | Paced at 30 MB/s. |
| A lag of 350 ms was taken for overload, and the share needed 5 s to return. | 3 points in the worst 5 s. | The limit is 375 ms, and a false alarm is taken back. |

[What followed](tails.md). One run of 50 s before the first and last remedies, and one after: the oldest report fell from 1,018 to 692 ms, and traffic was put off
four times and then never. The lag still reached 365 ms, so the margin is thin, and backlog was still held back in a quarter of the seconds.

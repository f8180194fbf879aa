# The length of a tick

**Problem.** Each tick costs a block, a sync on three disks, a commit in etcd and a step of every lane,
whatever it holds. A reception waits half a tick to be sealed. Shorter should be quicker and dearer.

Commit e57dd06 has ticks of 12.5 ms and 6c23281 of 50 ms; 255e57a went back to 25 ms. Each was run beside
25 ms on the same traffic, with `bench/live_cluster.py --seconds 25` on three seeds of `peak-corridor`,
on a busy machine.

| tick | p50 age, ms | p99 age, ms | cores for three nodes |
|---|---|---|---|
| 12.5 ms | 118, 101, 102 | 195, 181, 181 | 1.73, 1.72, 1.78 |
| 25 ms, beside it | 93, 90, 100 | 178, 155, 158 | 1.26, 1.30, 1.31 |
| 50 ms | 108, 104, 110 | 205, 203, 198 | 0.92, 0.88, 0.86 |
| 25 ms, beside it | 92, 89, 93 | 154, 154, 149 | 1.22, 1.24, 1.10 |

The delivered share was the same within 0.1 point.

We expected 12.5 ms to be quicker, and it was slower. A likely cause is that a block needs about 8 ms to
be synced and offered, so on a busy machine most blocks miss their cut and take the next, and the
extra work lengthens every queue. We did not confirm that, and an idle machine may show a small gain.

50 ms saves a quarter of the CPU at this load, for 16 ms of median age and 50 ms at p99. The saving is
0.3 core in all and does not grow with traffic, so it matters least where CPU matters most. On a
continent p99 is already the tight figure. **25 ms stays.**

An agent's batch is not tied to the tick: it uploads what it has read at once, and the gateway joins
one station's uploads when it seals, so batch length does not change the number of syncs.

## Measured again, with the lease and the network fit

`length_after()` was made to give 50 ms, and nothing else changed. Three nodes had the peak, with a connection for each station, side by side on eight busy cores.

| tick | p50 age, ms | p99 age, ms | cores | cores on 24 nodes, in turn |
|---|---|---|---|---|
| 25 ms | 100, 98, 96 | 222, 181, 187 | 1.15, 1.15, 1.27 | 5.5, 5.5 |
| 50 ms | 127, 123, 120 | 237, 245, 237 | 0.95, 0.90, 0.97 | 3.8, 4.2 |

So it saves a fifth on three nodes and a quarter on 24, for 25 ms of median age. No other single change to the node saves as much. 25 ms stays, since speed may cost nothing in median age.

## 50 ms in large networks

The saving was said not to grow with traffic, but it grows with stations: each upload costs a read, a receipt and a batch, whatever it holds. With uploads every 50 ms too, all CPU on an eighth of `nation` was 0.87 and 0.74 of before,
and that outside the engine 0.77 and 0.67. The median age rose from 88 to 133 ms, and from 87 to 130. Delivery was the same. Nobody notices that of a deadline of 1.5 s, so **a network of over 240 stations now has ticks of 50 ms.**

| who chooses | verdict |
|---|---|
| The proposer, by load | Not built. The cut would need a new field, agents would have to follow each change, and a second loop would act on the same queue as [the rule for overload](one-rule.md). |
| The number of stations (kept) | Every node knows it, and it is what the saving follows. A large network with little traffic pays the age for nothing. |

Retention had assumed the length. Its guard against a clock that jumps would have kept 1.8 times the history, and the warning of a full disk would have come at half the rate.

## 50 ms from 120 stations

The customer's peak has 220 stations, and had kept the short ticks. Outside the engine nearly all of its cost is for each tick. `peak-corridor` on three nodes, with a connection for each station, side by side on six crowded cores:

| cores | own threads | stations | disks and packing | computing | etcd and the rest | all |
|---|---|---|---|---|---|---|
| 25 ms | 0.31 | 0.17 | 0.13 | 0.63 | 0.13 | 1.37 |
| 50 ms | 0.24 | 0.12 | 0.07 | 0.60 | 0.12 | 1.15 |

That is 0.84, as the earlier trials had shown, and those give the age: 25 ms more at the median. The saving shrinks with the stations, and at 120 it is about 0.04 core a node.

`wam archive --keep` had the same guard against a jumping clock as retention, and had been missed. It kept 1.8 times its time.

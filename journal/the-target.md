# The target on separate machines

**Question.** Do two centres of three 4-core machines hold `nation-attacked` through the loss of one centre and a machine of the other? One machine of 32 cores cannot say:
the nodes need 24, and the senders of two streams for each of 1,000 stations need more than the rest.

**Not at d4a918e7.** `bench/separate_machines.py`, seed 8501, 90 s, one run each. The senders and the feed stood at the first centre, 60 ms from the second.

| senders | the loss | delivered | worst 5 s | age p50, oldest |
|---|---|---|---|---|
| 2 | at 35 s | 29.0% | 0% | 430 ms, 1,248 ms |
| 8 | at 60 s, after the attack | 96.4% | 75.7% | 384 ms, 1,809 ms |

Both centres shed load from the cold start on, and the second acknowledged only 55% of one sender's traffic within the second run. In the first, the senders fell behind
once each held 56 million unacknowledged receptions. So its last half measures the senders: real agents would have spooled. Export and replay were not checked.

A node got about 2.6 cores. The tunnels between these machines took 0.35, and about a seventh of the time was idle even while load was shed, which is not traced.
The gate took about a third of the computing threads for the first 30 s. After the attack and the loss, fits took 0.8 core on a survivor.

## Questions for 0.5.0

1. Does 24c1e586 hold the target, and if not, how many 4-core machines does a centre need? Two centres of six and their senders take over 80 cores.
2. Does one cluster hold `nation` on 3 such machines, `headroom` on 6 and `dense-giant` on 24, with and without the lasting loss of a voter?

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

## How many machines does a centre need?

Two centres of six and their senders take over 80 cores, so this too needs separate machines.

**At 24c1e586 no size held the target,** which is 99% in the worst 5 s and no report over 750 ms old. These are `bench/separate_machines.py` on `nation-attacked`, seed 9601, one run each.
The centres were 60 ms apart, and one was lost at 35 s with a machine of the other. The raw files were not kept.

| machines of 4 cores, a centre | worst 5 s | oldest report, ms |
|---|---|---|
| 3 | a silence of 1 s | 2,273 |
| 6 | 97.4% | 1,268 |
| 9 | 99.2% | 1,076 |
| 12 | 98.4% | 971 |
| `wam solve` on the same traffic | 99.45% | 724 |

No report was false, and export and replay passed at both centres. Three causes were seen:

- One copy of the engine takes 2.1 + 0.55 cores, and each of three machines runs a whole copy.
- The hosts stole about 0.5 core of each machine.
- A cold start sheds for 3 to 5 s.

The last row shows how little the engine leaves: 0.45 point and 26 ms, for the network, the distance and the failure together.

`dense-giant` was **not measured,** since 26 sending machines could not simulate it. Runs of `nation` and `headroom` on one cluster were made at that commit too, but their figures were lost.

## One cluster

**Question.** Does one cluster hold `nation` on 3 machines of 4 cores and `headroom` on 6, with and without the lasting loss of a voter? If not, on how many? Twelve such machines and their senders do not fit in 32 cores.

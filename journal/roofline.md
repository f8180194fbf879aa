# The roofline of 0.5.0

**Problem.** The aim was half the CPU of 0.4.0, and the cluster takes [more than it did](performance-0.6.0.md#against-040). Wrong answers came first, and their mends added work. This file says how far the floor is.

## Unit costs

A profile of 5c9731b measured these with a small C++ program. We ran that program again three times, on a shared machine.

| | the profile | again |
|---|---|---|
| a byte of AES-GCM, of hash, and of TCP at both ends, ns | 0.3, 0.07, 0.25 | 0.17, 0.05, 0.17 |
| a small append and sync, µs | 70 | 43 to 63 |
| waking a thread, µs | 33 | 16 to 23 |
| a dependent load within 1, 16 and 512 MB, ns | 14, 160, 300 | 7, 127, 225 |

They are a fifth to a half lower now, probably because the machine was less busy. So the floor below is not too low on their account.

## The floor

These are that profile's estimates for `continent` on three nodes, in ns a reception.

| | this design | two copies, regional calibration and one message a peer and tick |
|---|---|---|
| lanes, tiles and their results | 3 × 150 | 2 × 150 + 20 |
| calibration | 90 | 60 |
| publisher and console | 45 | 45 |
| decoding and sealing | 50 | 10 |
| packing, checkpoints and disks | 110 | 45 |
| messages, bookkeeping and etcd | 110 | 60 |
| all | 855 | 540 |

The sums are right, but the floor has three weaknesses. The 150 ns assumes an engine five times as fast as 0.4.0's, and no experiment points to one.
It has nothing for the present fit and gate, which correctness needs. And it is for one kind of traffic: on `nation` more stations hear each reply, so its true floor is lower and its distance greater.

## The profile

Cores by thread, as medians of the three runs in the manual: 24c1e586, with 5c9731b in brackets.

| threads | `nation`, four nodes | `continent`, five | `continent`, 24 |
|---|---|---|---|
| computing | 8.77 (7.34) | 7.50 (5.17) | 10.60 (10.51) |
| fits | 1.61 (none) | 1.01 (none) | 1.22 (none) |
| the nodes' own | 1.30 (1.18) | 1.27 (1.14) | 6.56 (6.78) |
| stations | 0.81 (0.77) | 0.08 (0.08) | 0.28 (0.27) |
| upkeep | 0.32 (0.23) | 0.32 (0.26) | 0.55 (0.50) |
| writing blocks | 0.14 (0.15) | 0.12 (0.12) | 0.42 (0.45) |
| all, with the rest | 13.62 (10.11) | 10.54 (6.95) | 20.16 (19.13) |

Computing and fits are about nine tenths of the rise on four and five nodes. On 24 the computing threads cost no more than before, probably because 0.4.0 fitted there on every node, and [two nodes do now](calibration-by-region.md).
The runs last 25 s, so they weigh the cold start's frequent fits heavily. A settled cluster was not timed. The host was contended in 24c1e586's second round, which gave `nation` a median age of 126 ms; the others gave 86 and 89.

By function the profile is still flat. In `perf` of `wam solve` on `nation`, no function of ours has over 3.3%. The chief classes of the fit and the gate have 21% together, and the kernel 16%, mostly to read the file.

## Each miss

| row | ns a reception | its target | times the floor | the largest part |
|---|---|---|---|---|
| `nation`, four nodes | 3,300 | 1,200 | 3.8 | three copies of the engine |
| `continent`, five | 7,100 | 2,350 | 8.3 | the same |
| `continent`, 24 | 13,700 | 4,500 | 16 | computing, then messages |
| the peak, shared connections (53231f74) | 8,500 | | 10 | with 0.4.0, half was fixed for each tick |
| replay of `nation` | 600 | 280 | 4, against one copy's 150 | the engine |

No floor was worked out for memory, and it was not profiled.

What was tried is in [standbys](standbys.md), [shared fits](calibration-by-region.md), [cheaper fits](cheaper-fits.md), [the gate's cost](gate-cost.md), [hand-overs](hand-overs.md) and [the length of a tick](tick-length.md).
The standby's 0.82 to 0.87 is measured but not taken. With it, four and five nodes would still use over twice their targets.

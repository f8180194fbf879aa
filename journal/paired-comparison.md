# Judging a faster engine in pairs

**Problem.** A cheaper engine that withholds more passes nearly every test: most odd networks pass down to half of their reports. And nobody saw what mends cost, so each of three releases was 1.2 to 1.4 times dearer than the last.
A prototype that saved 2.6 times on Mode A/C also doubled the wait for a newcomer on other traffic, and no figure of ours showed it.

`bench/compare.py` gives cost and answers together, for two builds on the same inputs. [The manual](../docs/testing.md#comparing-two-builds) has the method.

## Choices

| question | options | choice |
|---|---|---|
| What is timed? | `wam solve` spends a quarter of the peak's CPU on reading text, and a minute of `nation` is 15 GB of it. | Sealed blocks, as a node has them. |
| Blocks depend on the build's routing and layout. | Make them again for each build, from text. Or have the harness seal each stored block anew, outside the timing. | The second. Every release must read old blocks anyway. |
| Which clock? | Wall time is spoilt by other work on the machine. The thread's CPU clock costs about 6 ms for each second of traffic, at three readings a unit. | The CPU clock. Its cost is in both builds, so it pulls a ratio towards 1. |
| Memory | `getrusage` gave 488 MB for every run: it counts the parent's pages from before the `exec`. | `VmHWM`, polled. |
| Tolerance | Twice the larger of two disturbed runs' changes would flag one sound figure in ten, and there are some 400. | Four times the root mean square of three, which is one in 70. It was fixed before any redesign was judged. |

CPU time is not free of the machine either: a core's speed changes with what its neighbours do. Equal bytes on the peak took 1.09 times as long some minutes later. `--side-by-side` runs both builds at once on one core.

## The waits of 0.6.0

The simulator learnt three kinds of rare aircraft for this. On `rare-aircraft`, seed 1, these are mean seconds from the first reply that five stations heard. One that is never shown counts as long as it replied, up to 60 s.

| | to a report | to one with both codes |
|---|---|---|
| a newcomer | 2.8 | 8.2 |
| a stranger with a known aircraft's code and level | 3.5 | 15.7 |
| a newcomer under one radar that passes every 8 to 12 s | **36.8** | 52.9 |
| an emergency in Mode S; in Mode A/C | 2.1; **11.8** | |

The two in bold were poor before any work on speed.

# Saying what the load is

**Problem.** No figure gave CPU, lag, sync time or link queues. With two voters starved, status called them down, said that "20 of 20 stations cannot be used", and never named the processor
(`status_blames_sound_stations_for_starved_nodes`). A node that was stopped and continued every 300 ms kept the all-clear in 42 of 43 samples, and its own console called the others down.

## Where the figures come from

| option | verdict |
|---|---|
| The trace's timings | They are taken only while tracing is on, and nothing may read them back. Making them permanent would touch every stage. |
| The pressure that shedding goes by | It is of the last 300 ms, and knows no disk. It is used only to name nodes in an overload that nothing else explains. |
| **`/proc`, once a second, on a thread of its own** | Threads' names give CPU by job with no hook at all, and `schedstat` gives the wait for a core. The simulation has no such thread, so its runs see no load. |

Syncs are timed in the one function that makes them. Link queues are the delay of heartbeats above the least seen, as in the rule for full links, but that rule forgets a standing queue in 4 s; here the least
creeps up only as fast as clocks drift. TCP's own round trip would not see the queue in the node, nor through a proxy.

## Who is blamed

One shortage looks like the others: a node that waits for a core is slow to sync, and late to send and read. So a node is named for the first of CPU, steadiness, disk and link, and queues to or from a node that is held up are ignored.
A single queue is not blamed on either end.

| `Faults.shortages`, single runs on a busy machine | figure | named after |
|---|---|---|
| Syncs of n2 delayed by 150 ms | 152 ms, against 0.02 | 4.7 s |
| What n3 sends delayed by 150 ms | 150 ms, against 0 to 4 | 1.8 s |
| n1 stopped and continued every 300 ms | 48% of the time | 3.0 s |
| n1 and n2 on one core with 20 busy loops | | 3.4 s |

That test lengthens the link. In a run by hand, with each node's link narrowed to 8 Mbit/s at the peak, shedding kept the mean queues at 10 to 41 ms, mostly under the limit of 35. So it was shedding's own view that named
links, from 2 s on. In one of 16 samples it also named a busy processor, which no longer counts while links were lately full.

The find's script now gives 0 of 20 answers that blame stations, and 33 sentences that name the processor.

## Wrong guesses

- I took a wait of 30% of the time for starvation. Three nodes that shared three cores with compilers waited 19 to 48% at the peak, put nothing off, and were named in 13 of 21 samples. It is now 60%.
- The times by step first came from the heartbeat's fields. Those are written once a tick, so calibration seemed to take 17 ms and all that follows none. Taken at the events, they are 3 and 18 ms at the peak.
- Twenty busy loops starved nobody until each had a session of its own, since the scheduler shares a core out by session.
- Only stops of 100 ms counted. An independent tester (a model) stopped a node for 80 ms of every 88, as a busy host does, and it was never named in 22 s. With all three so, a third of the answers blamed idle links.
  The gauge's own lateness now counts from 15 ms, less what it waited for a core, which is told apart already. Both cases are named in 4 s, with no link blamed.
- A node's clock is read from its heartbeats, so a queue of 13 s showed as a clock 13 s slow. Status no longer calls a clock slow while its messages queue.

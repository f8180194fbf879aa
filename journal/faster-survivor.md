# Using the faster of two survivors

**Problem.** On separate machines, after the loss of one of three, the slower survivor was 84% of the critical path. It had 2.8 threads waiting for a processor, while the other had 1.1 cores idle.
Each must compute everything, since a result needs two witnesses.

What a survivor spent at 2.8M receptions/s, in cores, and whether it can move:

| | slower | faster | |
|---|---|---|---|
| units, calibrator, publisher, fits | 1.85 | 1.48 | Needed twice. |
| the node's own thread | 0.31 | 0.26 | Three fifths is decoding and sealing its own stations' uploads. |
| the stations' thread | 0.26 | 0.22 | All of it is for its own stations. |
| the machine's network | about 0.8 | about 0.7 | By bytes and packets, so mostly for its own stations. |
| disks, packing, console | 0.18 | 0.15 | Both must store every block. |

So only the stations are worth moving, and they are about a third of the load.

| option | verdict |
|---|---|
| Refuse uploads as busy. | It works with old agents, but they try again every few seconds, and each try sends receptions twice. Not built. |
| Balance by idle time, in a loop. | It learns only after the loss, which is when the worst 5 s are. Not built. |
| **Tell a share of the agents to prefer another node, by the time that the same units take on each.** | That is known before the loss. It includes waiting for a processor, so it falls as the relief works. |

An agent keeps its line to the slower node, so no handshake is needed, and it can be called back. It moves as it does when a better gateway returns, by one trial upload.
A third of the stations have lines to both survivors, and can move at once. The rest dial the second survivor over the next 2.5 to 10 s.

The share is the excess of time, up to 60%. The faster node then has four fifths of the stations, and its own thread about 0.45 core on `nation`. With three nodes up nobody moves: relieving the
slowest would load the middle one, which sets the pace.

In the costed simulation, with three agents and 20 seeds each, the faster survivor acknowledged 75% of the receptions where the slower took 1.2 to 2.6 times as long. With equal machines the same count gave 55%.
That was one trial, and is not a kept test. The gain in the age of reports has not been measured.

## Lanes make way

By the clock, the calibrator's and the publisher's steps took 10 ms each on the slower survivor, for a few of processor time. They and the crowd's tile shared the processors with four jobs of lanes,
often of a later tick. A job of lanes now ends between two units if a serial stage needs its thread, and is started again afterwards. Priorities would do the same only on Linux, and would also yield
to other programs.

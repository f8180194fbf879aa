# Sizing a centre

**Problem.** `wam init` accepted 5M receptions a second and checked only the disk. The manual's table was measured two releases before, and said to allow twice the cores.

| option | verdict |
|---|---|
| A table of costs, scaled by a short benchmark of this processor | It is stale after each change of the engine, as the manual's was. Only `wam init` uses one, for a warning. |
| The engine alone at the full rate, with constants for the rest | About half of a node's CPU is outside the engine, and depends on the kernel and the machine's TLS. |
| **Three real nodes for a minute, on as much of the network as fits** | It measures this program on this machine, with the figures that status gives later. |

Only the last was built. To fit a large load, it sends from fewer stations, and not from fewer aircraft: what a reception costs depends on how crowded the sky is. The nodes still get the whole description, since that sets the tick's length.

A rate does not say how many aircraft make it. The peak and `dense-radio` have the same stations and aircraft, and rates seven times apart. So hearers and Mode A/C replies are blended between those two kinds of radio by the
rate of a station, and the aircraft are fitted to the rate in three simulations of 2 s. That gave 3,057 aircraft for the peak's 3,000, 2,187 for `dense-radio`'s 3,000, and 9,854 for `nation`'s 10,000.
The two kinds are this project's own scenarios, so those are no independent test.

Cores of three nodes with etcd, in single runs on a busy machine, with a connection for each station:

| load | trial | `wam size` | live, mean and range of 5 s |
|---|---|---|---|
| `peak-corridor`, 143,000/s; sized for 150,000 | all 220 stations | 1.2 | 1.37 (1.15 to 1.67) |
| Half of `dense-radio`, 518,000/s | 53 of 110 stations | 1.68 | 1.54 (1.43 to 1.72) |
| `dense-radio`, 1M/s | 83 of 220 | 2.8 | **not measured** |
| `nation`, 4.2M/s | 89 of 1,000 | 10.3; 12.3 on the 7 machines of 3 cores that it advises | **not measured** |

The last two do not fit in the three cores that were free, and their trials gave the nodes only the part's description. Scaling by eleven is unproved: what each tick costs is scaled too, which errs high, and so do the edges of a small part,
while larger fits and colder caches err the other way.

The 5% for each machine beyond three is from [the roofline](roofline.md)'s runs of `continent`, where 24 nodes took 1.9 times the CPU of five. It has not been measured with this engine.

## A second comparison

On three cores at `8441c0f9`, while the machine's load was about 100, `wam size` gave 0.82 cores for the peak, and the live nodes used 0.93. That is 12% low.
For `dense-radio` it gave 2.2, and they used 1.5 to 1.65, but were held up half of the time and put traffic off, so that shows nothing. For `nation` it gave 7.4 at `6efb6e8f`, and no live run kept up. That left the promise of 25% unshown for those two.

## A third comparison

At c8ff0246, on four cores, with a connection for each station. The live figure is the mean of four readings from 20 to 40 s, with nothing put off.

| load | trial | `wam size` | live | error |
|---|---|---|---|---|
| `dense-radio`, sized for 1.04M/s; it had 0.99M | 106 of 220 stations | 1.86 cores, 558 MB | 1.75 cores, 449 MB | +6%, +24% |
| the same, again | the same | 1.92 cores, 550 MB | 1.87 cores, 476 MB | +2%, +16% |
| `nation`, 4.25M/s | 118 of 1,000 | five machines of 4 cores, which use 9.5 cores and 2.1 GB each; that is 9.1 cores for four | | |

Four live nodes of `nation` took 7.3 cores and 1.0 GB at 9878b914, which is [another build and day](against-0.6.0.md). So there it errs high, by about a quarter in CPU and twofold in memory.

# The cost outside the engine

**Problem.** Outside the engine a reception cost 830 ns on six machines, against a floor of 265. With a cheaper engine that is over half of all CPU.

All profiles are from `perf` on live nodes, on a busy virtual machine, with a connection for each station. Figures are ns of CPU a reception, for all nodes together.

| | a quarter of `nation-attacked`, 0.6.0 | all of it, ticks and uploads of 50 ms, lanes given nothing |
|---|---|---|
| the nodes' own threads | 409 | 146 |
| · decoding, admitting and sealing | 86 | 63 |
| · TLS, copies and checksums of links | 48 | 20 |
| · the kernel | 111 | 25 |
| stations' threads | 185 | 96 |
| writing blocks | 76 | 22 |
| packing and checkpoints | 149 | 29 |
| handshakes | 33 | 34 |
| cuts, console, etcd | 72 | 16 |
| **all** | **925** | **345** |

The columns differ in load as well as in code, so they show where the cost lies and are no ratio. The second lacks the units' results and states, and had a quarter of the traffic put off. Most of the first is for each
tick or each upload, which is why the length of the tick matters more than anything below.

## What was changed

| change | by itself |
|---|---|
| Agents upload once a tick. A node tells those that offer how long that is. | An upload costs a node about 20 µs whether it holds 100 receptions or 200, so 50 ms halves the stations' threads. |
| A reception's three numbers are read from one word. | 15.4 to 10.0 ns, on one thread with 500 stations of `nation`. |
| A frame gets its number as it is added. The old way had no branch, which suits small blocks, where few frames repeat. In a large one most do. | Adding and sealing fell from 29 to 24 ns. Small blocks are no dearer, and blocks are 0.3% larger. |
| Uploads are decoded 128 KiB at a time, with other events in between. | On separate machines the own thread had been held for over 10 ms twelve times a second, and results waited 17 ms a tick. No CPU. |
| Units save their states after their results are out. | See below. |

I first sent the pace to every agent. That changed the order of random draws in every simulated run, and three tests that rest on rare seeds with it. It is now sent only if it is not 25 ms.

## What was not, and why

| idea | measurement |
|---|---|
| Pack once, and send the pack to the other stores. | Making a pack is 7 ns a reception on three nodes together. Sending it to two costs more than that. The rest is reading and writing the disk, which each must do. |
| Decode and seal on other threads. | It saves no CPU, and admission needs the decoded times. What it would gain is that nothing waits behind a round, and slices give that. The own thread of a survivor is at 0.3 to 0.45 core. |
| Fewer messages between nodes. | Two survivors exchange 520 a second. Beside the blocks, they are 1 byte and under 10 ns a reception. |
| Fewer copies on the links. | A block is copied seven times at each end, but in pieces that stay in the cache: 5 ns in all. |
| A receipt every second round. | TCP then sends a bare acknowledgement in its place, as [before](station-connections.md). |

What is left is two thirds for each upload and reception at the gateway. An upload's 20 µs is 12 of the kernel and 6 of OpenSSL, against [a floor](station-connections.md#the-floor) of 7. Two thirds of adding a reception
to a block is waiting for the table of frames, which does not fit in the nearest cache.

## Saving

One copy of `nation-attacked` takes 130 ms to save, of which the tick's reports waited for all but the calibrator's. Saving a copy on another thread would cost the copying too, and was not tried. A unit is now saved between two ticks.
Its next result names the state, which leaves the ballots as they were. If the saving crashes, that counts as a failure of the next tick, since this one may be published already. A unit that skips a tick is
then saved afresh, or the crash would come again.

The calibrator's save, 85 ms by the clock on a full machine, still holds up its next tick.

**Voters then still fetched every state.** On three nodes they fetch none. On twelve, `nation` has about 35 MB in each 8 s, or 0.01 core a voter. The simplest way on is that only the voter whose turn it is to
write a checkpoint puts it together, which leaves the files as they are and divides the fetching by three or four. It costs a restart up to one more period to catch up if that voter is the one lost.
It is needed from about 20M receptions/s, and was not built. [Another design](large-checkpoints.md) is now in the product.

## The load generator

| cores for a million receptions a second | |
|---|---|
| `wam sim --cluster` | 1.2 to 1.4 |
| `wam play` of the CSV file | 0.65 |
| `wam play --tape`, uploads of 25 ms | 0.42 |
| the same at 50 ms | 0.35 to 0.43 |

**That is three times cheaper, and the aim was five.** The rows of tapes are from overloads, with repeats and a backlog line dialled by each station, on a machine with twice as much work as cores. Reading the tape is a tenth of it.
The kernel is three tenths, since loopback charges the receiver's TCP to the sender, OpenSSL two, and the real sender's bookkeeping the rest, with no hot spot. A sender that wrote stored uploads unchanged would be cheaper,
and would no longer test how agents behave through a failure.

A tape's sender keeps a few windows of backlog in memory and reads the rest again, so there is no limit on what is unacknowledged.

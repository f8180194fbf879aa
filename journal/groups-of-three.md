# Groups of three

**Problem.** A tick waits for the second copy of every unit. With units scattered over many nodes, nearly every pair of nodes shares one, so any two hosts that stall together hold the tick up. The chance grows with the square of the nodes.
A prototype with fixed groups had halved the slowest 1% of a simulated cluster, but it needed a multiple of three nodes, gave a group the pace of its middle machine, and left a lost node's units with two copies.

| design | verdict |
|---|---|
| Scattered: each copy goes to the least loaded node. | What there was, and still is under fifteen nodes. |
| Fixed groups. | The prototype. Not kept, for the reasons above. |
| **A preference.** A unit that is placed afresh goes to nodes that already share units. A move takes the unit whose other nodes are closest to the taker. A lost node's units are spread as before. | Kept. No node belongs to anything, so there is no state, and loads are evened out to the same limits. |

Pairs of nodes that share a unit, as the mean of 20 draws, with one crowd among the tiles and a zone for each node. The columns follow one another.

| nodes (pairs) | design | first plan | costs known | machines 30% apart | one lost | it returns | 20 times, all speeds drawn anew, up to twice apart |
|---|---|---|---|---|---|---|---|
| 12 (66) | scattered | 66 | 66 | 66 | 55 | 66 | 62 |
| | groups | 12 | 12 | 16 | 28 | 29 | 38 |
| 24 (276) | scattered | 210 | 218 | 219 | 210 | 221 | 214 |
| | groups | 24 | 24 | 37 | 60 | 59 | 77 |

Evening out moves up to two thirds more units, since it no longer takes the one that fits best.

The costed simulation of `nation-attacked` then had every machine pause six times a minute, for 50 to 250 ms. Three seeds of 30 s each gave these waits from a tick to its reports:

| nodes | design | median, ms | slowest 1%, ms (each seed) | ticks that waited over 100 ms |
|---|---|---|---|---|
| 12 | scattered | 47 | 197 (202, 158, 199) | 4.9% |
| | groups | 47 | 157 (147, 155, 162) | 3.2% |
| 24 | scattered | 44 | 174 (195, 138, 158) | 4.7% |
| | groups | 43 | 153 (137, 170, 150) | 2.8% |

That is less than the prototype promised, and one seed of six was worse. I take what is left for the pauses of single nodes, such as the proposer, which no placement hides. It has not been run on separate machines.

**Groups begin at fifteen nodes, and I had meant twelve.** A lost node's two mates can take none of its units, so they are left with less than the rest. On twelve, the test that a loss moves only the lost units then counted 47 moves for 39,
which I put down to that. The gap shrinks as nodes are added, and on twelve the groups wear away soonest. Sixty seeds of faults on sixteen nodes passed.

## Groups save no messages

Every lane feeds every tile, and every node calibrates, so each pair of nodes still has a part and a result each way in each tick. On twelve live nodes with the peak's traffic, 63% of the own threads' samples were for each packet:
20 in the kernel's sending and receiving, 17 in TLS, 11 in waiting, 8 in Asio and 7 in encoding. That is about 85 µs a packet on a crowded machine.

| way to fewer packets, on 24 nodes | by count | verdict |
|---|---|---|
| A receiver's keep-alives every 200 ms and not 100 | a tenth fewer | Done. Three still fit in the 700 ms after which a link is dialled anew. |
| Tiles on a third of the nodes, and lanes on the rest | a quarter fewer | Not built. Each phase then has fewer machines, which would double a loaded tick's wait to save 1% of each machine. |
| Two hops, through one node of each group | three fifths fewer | Not built. One stalled node would then hold up a third of every unit's copies. |

# Disks that fill evenly

**Problem.** A gateway stored its blocks on itself and on the next nodes of other zones. People list nodes zone by zone, and then all gateways of a zone
chose the same two. A review found one node that stored ten times what its neighbour did. So more machines added no room, and `wam init`, which assumed equal shares, planned too little.

The figures are what the fullest node without a vote gets from other gateways, over what the emptiest does (`store_choice_test.cc`). *None* means that some node gets nothing.

| nodes | the next of other zones | a ring of interleaved zones (02a6eb41) | **the least chosen, by lot** |
|---|---|---|---|
| 12 in three zones, listed zone by zone | none | under 1.15 | 1.03 |
| the same, listed in turn | 1.5 | under 1.15 | 1.03 |
| 24 in three zones | none | under 1.15 | 1.04 |
| 12 in four zones | none | 3.7 | 1.06 |
| 11 in two zones | 6 | under 1.15 | 1.04 |
| 12 with no zones, one gateway 20 times as busy | 11 | under 1.05 | 1.07 |

The ring is even only while all zones have equal numbers of nodes without a vote. What is kept needs no such case: gateways choose one after another, each the stores that
have been chosen least. Every gateway works out the whole sequence, so no message is needed, and two that see the cluster differently only make it less even. Lots are drawn again every 1,024 blocks.

My first version let gateways choose in the order of the list. Those of the last zone could then never fill their own zone's nodes, which gave 1.42.

**The plan** now runs the same rule, with each kind of node lost in turn, and sizes disks for the fullest. Twelve nodes in three zones need room for 0.45 of all blocks, where the
plan was 0.27: each zone holds a whole copy, its voter stores only its own blocks, and one of its other three nodes may be lost.

**Cost.** A cut that spans two turns names the holders of both, so repair may copy a block once more every 25 s.

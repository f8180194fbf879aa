# Reports stayed stopped after every copy of some blocks was lost (N22)

**Found by** a reading of the code.

**How it showed.** Two disks were lost, and the third lost its newest blocks under a running node. Reports returned only when that node was restarted.

**Cause.** No tick is given up while a node has computed it, and one node alone can publish nothing.

**Fix.** A heartbeat names the first tick of which every member has said that it lacks a block. A node that is past that tick goes back to the checkpoint
if reports have stood still for 10 s, as a restart would make it. Silence is still no such answer. Once a loss is shown, further ticks are sought for 3 s, not 10.

**Test.** `LostTraffic.ANodeThatOutlivesEveryCopyOfItsBlocksLetsGoOfThem`.

**Cost.** The published ticks whose blocks are gone are taken back without an operator's word, and `seq` leaps. No replay could have given them.

N22's other case is two copies that keep differing while there is no third node. That is two faults, and neither copy can be trusted, so silence is right. Reports return with the third node.

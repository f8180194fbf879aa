# Open: reports stay stopped after every copy of some blocks is lost (N22)

**Found by** a reading of the code.

**How it shows.** Two disks are lost, and the third loses its newest blocks under a running node. That node has published those ticks, so they are not given up, and no other can compute them.
Reports return only when it is restarted, and `seq` then leaps.

**Why it is open.** It takes the loss of all three copies. The node could drop its state by itself, but that would take back published ticks with no operator's word, and was not tried.

N22's other case is two copies that keep differing while there is no third node. That is two faults, and neither copy can be trusted, so silence is right. Reports return with the third node.

**Test.** `KnownBug.ANodeThatOutlivesEveryCopyOfItsBlocksStopsReportsUntilItIsRestarted`.

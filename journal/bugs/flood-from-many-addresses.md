# A flood of handshakes from many addresses delayed nodes

**Found by** a reading of the code.

**How it showed.** A node that connected behind 400 callers from 200 addresses was answered after all of them.

**Cause.** Only an address with a crowd of callers came last, and anyone can claim to be no station.

**Fix.** A member's address, and the one from which it last shook hands, go first and are closed last.

**Test.** `Flood.ANodeDoesNotWaitBehindThoseOfManyAddresses`.

**Cost.** None. A member that is listed by name is favoured only once it has connected.

**Still open.** Stations and consumers still wait, since nothing tells them from the flood before the costly step (`KnownBug.AStationWaitsBehindTheHandshakesOfManyAddresses`).

# A flood of handshakes from many addresses delayed nodes and stations

**Found by** a reading of the code.

**How it showed.** A node or a station that connected behind 400 callers from 200 addresses was answered after all of them, or turned away after 3.3 s.

**Cause.** Only an address with a crowd of callers came last, anyone can claim to be no station, and nothing told a client from a stranger before the costly step.

**Fix.** A member's address, and the one from which it last shook hands, go first and are closed last. A caller's first message now has a watchword: a digest of
the authority's certificate, which every bundle holds and no handshake sends. Callers with it and callers without it are each sure of half of the turns and of the room.

**Test.** `Flood.ANodeDoesNotWaitBehindThoseOfManyAddresses`, `Flood.AStationDoesNotWaitBehindStrangers…`, `Flood.StrangersFromManyAddressesDoNotCut…`, `Flood.OneWithoutTheWatchword…`.

**Cost.** A stranger's flood from one address now gets up to half of the turns, where it got those that were left. A member that is listed by name is favoured only once it has connected.

**Rejected.** Favouring the addresses of past clients helps nobody after a node's restart, or at a node that a station has not used. Putting all with the watchword first
would make the feeds of 0.3.0 wait behind every station at a cold start.

**Still open.** Clients of 0.3.0 have no watchword, and it is no secret from whoever has had a bundle or overheard a handshake
(`KnownBug.AStationWaitsBehindAFloodFromManyAddressesThatHasTheWatchword`). A proof for each holder would take a signature, whose check is the costly step.

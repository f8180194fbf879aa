# An echo that no reply shows moves aircraft outside the stations (open)

**Found by** `bench/odd_networks.py 2000000152`.

**Seen.** One of eight stations hears a sector 194 m late from the start. Three aircraft beyond the stations' edge have nine reports 196 to 294 m off in the first 14 s, four of them in a row.

**Likely cause.** Their places take up nearly all of the echo, so its odds stay near the prior, and the gate lets so small a chance pass. The fit had adopted nothing when they went out.

**Tried.** [Doubting untested paths](echo-of-low-paths.md) needs some sign of an echo first. To withhold every fix that cannot test one of its stations would silence much of a sound network's edge, and was not tried.

**Test.** `KnownBug.AnEchoThatNoReplyShowsMovesAircraftOutsideTheStations`.

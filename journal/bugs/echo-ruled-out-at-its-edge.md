# With no beacon, an aircraft at an echo's edge ruled the echo out

**Found by** `KnownBug.AnEchoAmongFiveStationsWithNoBeaconCanPassForAnother`, and other seeds of its world.

**Seen.** One of five `gnss` stations heard 60° of its horizon 600 ns late. Up to 143 reports in a minute were wrong, by up to 390 m.

**Cause.** The clocks' suspects had echoes only over arcs of 60° that begin every 15°. An aircraft between such an edge and the true one refuted every suspect of that station.
A false altitude or another station's place then led, and the gate allowed only for those.

**Fix.** Among up to twelve stations, each slice of 7.5° that an aircraft has been in is followed through the filter, with what it shares with the station's other slices.
An echo over any arc is their sum. The six arcs of a station that the replies tell for most are weighed with the other suspects.

**Tried.** Forty times the prior left 24 of one world's 32 wrong reports. Following every arc by itself worked, at three times the processor's time.

**Result and cost.** Seeds 201 to 300, on which it was not developed, have 10 wrong reports for 74, and 0.9% fewer right ones.

**Test.** `LastingFaults.AnEchoAmongFiveStationsIsNotRuledOutByAnAircraftAtItsEdge`. [Some worlds remain](lasting-faults-that-remain.md).

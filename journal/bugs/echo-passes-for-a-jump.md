# An echo over all of a station's beacons passed for a jump of its clock

**Found by** `bench/odd_networks.py 3080000382 --seconds 150`.

**Seen.** Four reports of one aircraft were 520 to 570 m off, 16 to 34 s after an echo of 348 m began at a site of three receivers.

**Cause.** The echo covered both of the site's beacons, so its clocks seemed to jump, and were found anew with the echo in them. No path had moved against another, so the fit kept its old tests of the site.
The one aircraft outside the arc then came early there, and its range took that up. Its track suspects an early step for only 6 s. After that the gate weighed the echo at about its limit, and noise let a few fixes through.

**Fix.** A jump of under 3 µs is a change of that station, as a move of one path is. Its old replies go, and it is suspect until new ones have tested it.
A first form asked for a station with one beacon, and changed nothing, since this had two.

**Cost.** 62 small draws with an echo that begins deliver 82.11% for 82.17%. A true jump of that size now costs the station its test.

**Not covered.** A step of under about 500 ns is followed by the clock's filter, and is no such jump.

**Test.** `OddNetworks.AnEchoThatPassesForAJumpOfTheClockSpoilsNoReport`.

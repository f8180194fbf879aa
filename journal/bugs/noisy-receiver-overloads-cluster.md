# One noisy receiver overloaded the cluster

**Found by** an independent tester (a model): `clients/noisy_receiver_overloads_cluster`, and a lead in `stress`.

**How it showed.** A station passed 40,000 noise frames a second as Mode S. Each node grew to 900 MB, or 1.8 GB if their parity was sound, and shed work.
With sound parity the lanes' tables filled, which kept new aircraft out.

**Cause.** One reception from one station opened an address for 18 s, and only the lane as a whole had a bound.

**Fix.** An address is charged to the station that opened it until a second station hears it. A station may hold 64 in each lane. For 30 s of that noise,
`wam solve` took 13 to 24 s and 570 to 1,060 MB, and now takes 0.6 s and 28 MB.

Charging an address until it is heard in a second *reply* would also bound a transmitter of random addresses. It was not tried: that would use up the share of every
station that hears the transmitter, and keep out the real aircraft there.

**Test.** `ModeSBounds.ANoisyReceiverKeepsNoAircraftOutAndTakesLittleMemory`, and `ModeSBounds.AircraftThatOthersHearTooDoNotCountAgainstAStation` for the other side.

**Cost.** None on the scenarios in [the interferer's entry](interferer-stalls-the-feed.md). A noisy station may miss the first reply of a new aircraft.

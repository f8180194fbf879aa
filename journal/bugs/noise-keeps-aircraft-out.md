# Noise at every receiver kept new aircraft out

**Found by** an independent tester (a model): `noise_keeps_new_aircraft_out`. It came with [each station's share of the tables](noisy-receiver-overloads-cluster.md).

**How it showed.** With 1,000 garbled replies a second at each station, first reports took up to 15 s.

**Cause.** Chance addresses filled each station's share, which then refused addresses that parity bears out.

**Fix.** Half of the share is kept for those, as half of the table is.

**Test.** `ModeSBounds.GarbledAddressesAtEveryStationKeepNoAircraftOut`.

**Cost.** None that was measured.

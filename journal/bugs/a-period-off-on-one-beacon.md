# Clocks that were a period off on one of two beacons stopped reports for good

**Found by** the simulation: `--fault upgrade-and-fail all-power-loss --nodes 3 --seed 2007`.

**How it showed.** A new engine began on a burst of waiting receptions. All six stations were `recalibrating` from then on.

**Cause.** The beacons kept an exact period, and two stations were found a period off on one of them. Each beacon fitted its own hearers, so no clock was sought again, and the two disagreed for ever.

**Fix.** A station whose path stays over 20 ms from the beacon's others is found anew, if a beacon that it hears keeps a period.

**Test.** `BeaconCell.ClocksThatAreAPeriodOffOnOneOfTwoBeaconsAreFoundAnew`.

**Cost.** Such a station is shown as `clock_jumped` for 10 s.

# A minority of clocks a second ahead misdated every track

**Found by** an independent tester (a model): `t2/minority_a_second_ahead`.

**How it showed.** Under beacons with an exact period, four of twelve GPS receivers stepped by 1 s. For good, the p95 was 232 m and half of the
reports were missing, under a fit verdict.

**Cause.** A step of whole periods leaves each filter fitting. The four were kept from moving UTC but stayed in use, and their copy of each reply was
the newer.

**Fix.** A minority that has heard a beacon over 200 ms before it was sent, by its agents and by the ticks, is found anew. In that search, a stamp in
the future does not choose the transmission.

**Test.** `UtcTie.ClocksThatStepAheadByWholePeriodsOfTheBeaconsAreFoundAnew`.

**Cost.** None on one seed each of eight scenarios.

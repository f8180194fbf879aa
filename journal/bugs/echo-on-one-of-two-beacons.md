# An echo on one of two beacons' paths put Mode A/C aircraft 450 m off

**Found by** an independent tester (a model): `a_beacon_30_m_off_silences_mode_ac --echo`.

**How it showed.** One beacon reached two of eight stations 200 ns late. In two of four runs, Mode A/C aircraft outside the ring had a p95 of 450 m, under a fit verdict.

**Cause.** Chance chose which of its two paths such a station believed, and no Mode A/C reply is sampled to put it right.

**Fix.** An echo only delays. Where a station's paths from sound beacons differ by 80 to 700 ns, the fit of the biases holds it to the earlier. In twelve runs, reports over 150 m off fell from 1,025 to 1.

**Test.** `IndependentSources.EchoesOnOneOfTwoBeaconsPathsMoveNoClockWithNoAircraft`.

**Cost.** None seen. On 120 new odd networks, with [the fix for a moved beacon](lone-beacon-moves.md), 94.68% were delivered (was 94.64), and two had a class over 150 m, as before.

**What failed.** Judging a beacon sound by paths that no other beacon tests. Misplaced beacons passed, and two of 130 odd networks had a p95 half as large again.

**Still open.** The rule needs five clear paths from each beacon. And it does nothing for a beacon that is 30 m off its survey, which is too little to be named: in twelve runs, a quarter of those aircraft's reports were over 150 m off, before and after. That has no test yet.

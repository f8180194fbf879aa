# A station waited seconds when its gateway failed while its second could not save

**Found by** the simulation (N24; see `journal/simulation.md`).

**How it showed.** Acknowledgements waited 1 to 5 s, although three of five nodes could save.

**Cause.** A rival that saved nothing kept its place until the budget was spent, and was then chosen again before an untried line.

**Fix.** While nothing is saved, a line that is busy or silent for 400 ms, or keeps its receptions for 750 ms, is *spent*. One stand-in is dialled for it, and unspent lines come first.
In lasting trouble a contest repeats only what it has paid for, which halves the repeats to a slow cluster, from 20% to 10%.

**Test.** `Gateways.AGatewayMayFailWhileTheSecondCannotSave`: 288 runs of 16 pairs of faults, each within 1.2 s, where the worst took 4.9 s. `Gateways.AQuietStationsOnlyReceptionIsSentAgainInTime`.

`Gateways.ASlowClusterIsHardlyDialled` has its limit of 5 dials back (N33).

**Tried.** Moving to the third node with no contest, and charging contests more, each sent more twice or dialled more in an overload.

**Cost.** A stall of the whole cluster has stations dial a third node after 750 ms, not 1.6 s.

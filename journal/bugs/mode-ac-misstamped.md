# A station that misstamps Mode A/C gave tracks 2 km off

**Found by** an independent tester (a model): `deployment/mode_ac_misstamped`.

**How it showed.** 33 of 47,429 reports were over 1 km off, where that station alone gave the range.

**Cause.** No Mode A/C reply is sampled, and an arrival that nothing tests leaves no residual.

**Fix.** Each tile drops a plot that hangs on a station whose stamps it has not seen tested (`mode_ac_stamps.h`).

**Test.** `Learning.AStationThatMisstampsModeAcGivesNoFalseReport`.

**Cost.** Under 0.01 point of delivery at `peak` and in `corridor-all`.

**What failed.** Withholding reports and not plots left 11 to 17 false: the track had been moved by earlier replies. Sampling Mode A/C was not tried, since stored blocks are sorted by the route.

**Naming it.** Only the tiles know, and the stations' health is made before them. So each tile tells the publisher once a second, and the verdict names the station
(`station_misstamps`). Misses now also outweigh an earlier proof. `Learning.AStationThatMisstampsOnlyModeAcIsNamed`, `ModeAcStamps.MissesOutweighAnEarlierProof`.
Four of four such stations were named within 12 s, and none in six runs of `formations` or five of other scenarios. At first the stations of another island were named too, for its offset (an independent tester, a model:
`sound_outpost_is_named`; `ModeAcStamps.TheOffsetOfAnotherIslandNamesNoStation`).

[Parked aircraft](parked-pair-names-a-station.md) could get a sound station named too.

**No fix is possible** where it alone gives a lone aircraft's range: the receptions are those of a sound station and an aircraft elsewhere. A sound station is likelier, so it is trusted after 10 s.
Draw 560 of `bench/odd_networks.py` shows it: five stations, and 14 reports of one aircraft 14 km off.

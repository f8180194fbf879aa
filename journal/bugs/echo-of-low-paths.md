# A correction was trusted on paths that no reply had tested

**Found by** an independent tester (a model): `low_paths_by_a_reflection`, and `strait` with `--fault=low` and `--fault=sector`.

**Seen.** One station hears all that is under about 3° by a reflection, beacons included. Low aircraft that only it and three others heard had up to 64 wrong reports in a row, 233 to 441 m off. One report was 1.6 km off.
A standing echo of 130 m over a sector that held the station's beacon gave 22 in a row.

**Cause.** The fit found the right size, from the high aircraft, and adopted it as an echo on the beacon's path or as a delay. It then took that correction for proved on every path.
But such a fault only shows that the station hears some senders later than others. An aircraft that shared the beacon's echo was off by all of it. Where its replies did misfit, that was put down to its altitude or another station.

**Fix.** `tested_paths()` maps the bearings and elevations at which replies have borne the story out. Elsewhere the gate allows for the whole size again, so only fixes that cannot test the station are withheld.

| also | without it |
|---|---|
| A height by timing alone says nothing of the path. | The echo lifted a track whose altitude it had discredited to where paths were tested: 88 in a row. |
| An aircraft may share the echo of a beacon's path. | Its misfit moved another station: 50 wrong reports in one world. |
| Each station that could explain the same misfits is doubted too, by its odds. | 44 in one world, while the fit blamed a neighbour. |
| So is the chief suspect of a change, whose evidence has been dropped. | Draw 2000100231 has 9 for 6. Before the whole fix it had 16. |

**Tried.** Letting an aircraft be an exception to a delay too made the search lose its way among three echoes of one beacon. Four times the prior of a strong echo mended no further world.

**Result and cost,** with [the watch on leaps](echo-that-begins-behind-a-bursty-link.md). The worlds that had over three in a row were used to develop it.

| worlds | wrong reports | reports lost |
|---|---|---|
| 60 of seven stations, one with an echo of low paths | 8 for 46 | 1.1% |
| 60 in which that echo covers only a sector | 6 for 498 | 0.9% |
| 40 of about 120 stations with an echo of low paths | 13 for 125 | none |
| 20 of seven stations, and 20 of 120, with no fault | none | none, and 0.02% |

On new seeds, 40 small worlds with an echo over a sector have 1 wrong report for 63, and 30 large ones 1 for 148. They lose 0.2% and 1.2% of their reports.
166 odd networks from 2000200001, cut to 120 s, have no wrong report before or after, and deliver 76.09% for 76.14%.
`corridor-half` and `ordinary-day`, seed 901, lose under 0.02 point. [One case needed a ceiling](echo-blamed-on-neighbours.md).

**Test.** `LastingFaults.AnEchoOfLowPathsMovesNoAircraftThatFourStationsHear`.

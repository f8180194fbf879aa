# One wrong wall clock made an assessment fail a sound service

**Found by** an independent tester (a model): `provider5/assess_fails_service_for_one_wrong_wall_clock`.

**How it showed.** With one agent of 20 that was 20 s slow, the RMS error was over 220 m for a true 22, with over 0.6% false positions and altitudes.

| cause | fix |
|---|---|
| Each reception was dated by its own agent, unchecked. | `WallClocks` corrects an agent whose fresh receptions stay over 3 s from their ticks, unlike the others'. |
| A reference was drawn between two ADS-B positions, of which only the nearer had to be borne out. | Both must be. |
| One station's frame was a reference for codes. | It takes three, which also covers errors under 3 s. |

**Cost.** Backlog is corrected by the error that its agent has when it is sent. A link that alone stays over 3 s late is taken for a slow clock.

**Test.** `Assess.StationsWithWrongWallClocksSpoilNoFigure`.

# A false altitude moved an aircraft that few stations heard (single reports open)

**Found by** an independent tester (a model), [with four stations](false-altitude-among-four.md).

**How it showed.** Of 2,400 random flights under four to seven stations, four in five had an encoder that was 300 to 3,000 m off. They gave 344 reports over 150 m off, and up to 1.6 km.

**Cause.** The gate weighed a false altitude only for Mode S and four stations. It went by the slopes at the false height, which near the stations' level say nothing of the true one.

**Fix.** Every fix by an altitude and up to six stations is weighed for errors of 300, 1,000 and 5,000 m, or as much as its track's timing has left open, each by the exact change in every range. A Mode A/C track is withheld while most of its fixes are so doubted, since noise lets some through.

| 200 new flights of each kind | wrong before | after | worst after | sound flights' reports, before | after |
|---|---|---|---|---|---|
| Mode A/C, five or six stations | 38 | 3 | 179 m | 6,428 | 6,462 |
| Mode S, five or six | 28 | 2 | 177 m | 7,452 | 7,398 |
| Mode S, four | 2 | 4 | 197 m | 5,090 | 5,321 |

**Cost.** In one run each, `corridor-half` lost 0.01 point and `ordinary-day` none. A faulty station off a coast (odd network 1000914) now leaves about 75% of the reports for 79%.
A lone aircraft loses all while its stations could not show such an error (`KnownBug.ASoundAircraftIsWithheldWhileFourStations…`). A second tester (a model) showed such aircraft, which had been placed within 40 m (`sound_aircraft_are_withheld`).

**What failed.** Widening the fault's size in place of the exact ranges gained nothing. Ignoring the track's earlier fixes cost Mode S 0.2 point on an ordinary day.
Half of the present odds let 5 wrong reports of 400 flights through under four stations, and 33 under five or six.

**Test.** `FalseAltitude.MovesNoAircraftThatFewStationsHear`.

**Still open.** Noise lets up to three such reports through in one flight of 100: `KnownBug.AFalseAltitudeCanStillMoveAFewModeAcReports`.

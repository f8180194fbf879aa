# An altitude that was always a few hundred feet off is believed

**Found by** the scenario `transponder-faults` (N13).

**How it showed.** About one height in nine under a false altitude is outside its bound, mostly at 450 to 800 ft of error.

**Cause.** Where the timing is too poor to tell, the replies are the same as those of a sound aircraft at the false height.

**Two worlds.** 20 km from the nearest station, replies from 200 m and from 350 m arrive alike to 10 ns, which is less than a station's lasting error.

**Flag.** The report says so. `height_unchecked` is set unless the timing alone puts the aircraft within 150 m of the stated height, at two standard deviations.
That is 25% of reports at `peak` (seed 33001) and 60% on `ordinary-day` (33002), in the first 40 s from a cold start. The share with a height at `peak` is 99.97%, as before.

**The flag alone was rejected** by an independent reader (a model). Only JSON and feed protocol 4 carried it, and for ADS-B aircraft the two worlds do differ.
An aircraft at 400 m that claimed 250 m had a height in 20 of 30 reports, each outside its bound.

**Geometric height.** ADS-B's velocity gives the satellite height less ADS-B's own altitude. It confirms or vetoes a height that the timing has not checked, and never moves it.
So a spoofer can silence such a height, and cannot touch one that the timing has checked. A velocity is solved like any other claim, so it must come from where the aircraft is.
The simulator now sends the difference, with 15 m of error, and from the geoid in one set of four. In 40 s from a cold start, with the same receptions for both:

| scenario, seed | with a height, before and after | unchecked |
|---|---|---|
| `peak`, 33021 | 99.38%, 99.38% | 29.1%, 13.3% |
| `ordinary-day`, 33022 | 93.74%, 93.69% | 64.4%, 30.5% |
| `transponder-faults`, 33023 | 96.12%, 96.06% | 30.7%, 13.7% |
| `gnss-attack`, 33024 | 99.30%, 99.29% | 29.0%, 16.6% |

Delivery is the same in each. The simulator's spoofer moves positions and not heights, so only unit tests try a false geometric height.

**Every output.** JSON, CSV, GeoJSON, the console and feed protocol 4 say that a height is unchecked. CAT020 and feed protocols 1 to 3 have an error and no flag, and state 10 km. SBS has no height.
`KnownBug.AnAltitudeThatWasAlwaysALittleOffIsBelieved` is gone, by the two worlds and not by passing: without ADS-B, the bound in JSON still holds only if the altitude is true.

**Not taken.** A null in place of the flag would leave 86% with a height at `peak`, in CAT020 too. A wide bound in JSON as well would tell a reader who has the flag nothing more, and hide the bound of a true altitude.

**What failed.** Withholding each height that the timing has measured, and could not tell from one 150 m off, left 70% of reports with a height at `peak`, where the target is 95%.
It did not reach the aircraft of the test, which is too low to be measured at all.

**A wrong guess.** 1,500 m seemed a wide enough standard deviation. A sweep of true against claimed heights found unchecked heights 4 km off, where an aircraft at 4,000 m claims to be near the ground.

**Its cause** was no second world. Held near the ground, a fix fitted once two or three stations were left out as echoes. It then raised no doubt, and `try_claim` acquitted the altitude again whenever one was raised.
Now a fix that needs two more stations left out than the unaided one speaks for the unaided height. Each rule was tried by itself, on six flights at 4,000 m within 18 km that claim 0 to 550 m:

| rule | last report with the false height | with a height at `peak`, and in `bad-weather` (33026) |
|---|---|---|
| none | 29.6 s | 99.38%, 97.13% |
| solve unaided if one station is left out | 39.6 s | 99.31%, 96.59% |
| no acquittal that needs two more left out | 5.6 s | 99.38%, 97.13% |
| both | 0.5 s | 99.31%, 96.59% |
| both, at two stations (taken) | under 3 s | 99.38%, 97.13% |

A track's first reports may still be kilometres off in height. So may those of an aircraft 35 km from any station (1,750 m), or one whose claim is level with the stations (1,000 m). All are flagged.

**Tests.** `AnAltitudeNearTheGround…`, `ModeSClaims.AHeightThatAFalseAltitudeCouldSpoil…`, `AnAltitudeThatWasAlwaysOff…` and `AGeometricHeight…`; `Writer.EveryFormatWithAHeight…`; `Asterix.AnUncheckedHeight…`; `FeedPacking.*`.

**Heights above the geoid.** A geometric height confirmed one within 55 m, but the geoid is up to 106 m from the ellipsoid. It now confirms within 44 m (`AGeometricHeightConfirmsNothingThat…`).

**The null was taken after all,** from 0.6.0. It is safe in both worlds, and the flight level stays. The publisher drops the height, since the stages before it need one to tell aircraft apart
(`Publisher.AHeightThatNothingHasBorneOutIsNull…`). The flag remains in the formats, for the stored reports of 0.5.0.

# With no beacon, a misplaced station lost its name and spoilt reports

**Found by** a search for the seed of `KnownBug.AFaultySiteSilencesANetworkWithNoBeaconAndFewAircraft`.

    PYTHONPATH=bench tests/pipeline/thin_worlds.py acquitted-site

**How it showed.** One of six `gnss` stations is surveyed 550 m off, under four aircraft. It is named `misplaced` from 69 to 140 s, with nearly the right offset.
Then the name goes, and reports come with a median error of 133 m: 44 are over 150 m off, up to 11 in a row and 176 m. 0.5.0 gives 131, and 57 in a row. With the true survey there are none.

**How often.** One world of 200, and one of 12 that are flown for 20 minutes.

**Cause.** `LastingFaults` faded a suspect's evidence only when a reply bore on it. An echo is the sum of its slices of horizon, whose terms mostly cancel, as the clock takes up what they share.
Slices that aircraft had left did not fade, so the terms no longer cancelled. An echo of 650 m at a sound station, which was not there, gained a log ratio of 168, where the true fault had about 60.
In many other worlds such echoes only kept reports in doubt.

**Fix.** All of a region's evidence fades alike, at each reply.

| world | wrong before | after | delivered before | after |
|---|---|---|---|---|
| This one, seeds 1 to 200 | 44 | 0 | 67.2% | 75.0% |
| The same for 20 minutes, seeds 301 to 312 | 71 | 0 | 65.5% | 74.2% |
| With the true survey, for 20 minutes, seeds 301 to 308 | 0 | 0 | 93.7% | 93.7% |
| Five or six stations with an echo, two wrong surveys or a far false altitude: `lasting_faults_test.cc`, seeds 1001 to 1060 | 3 | 3 | 33,248 reports | 33,177 |
| Odd networks from 2000850001: the first 150 with declared clocks, and few stations or aircraft | 2 | 2 | 77.1% | 77.1% |

**Cost.** Seed 1 delivers 5%, since its aircraft place the station only to 85 m. Four other seeds of the 200 lose 4 to 13 points, and two of the long ones 12 and 19.
What was known of a station that is silent for many minutes, while others are heard, now fades too.

**Not chosen.** Fading station by station also mends seed 1. But a station that fell silent would keep its evidence, and come to lead the true fault in the same way.

**Tests.** `LastingFaults.AProvedSurveyDoesNotGiveWayToAnEchoThatIsNotThere` and `LastingFaults.AnEchoThatIsNotThereWithholdsNoReports`.

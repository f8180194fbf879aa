# With no beacon, a misplaced station lost its name and spoilt reports (open)

**Found by** a search for the seed of `KnownBug.AFaultySiteSilencesANetworkWithNoBeaconAndFewAircraft`.

    PYTHONPATH=bench tests/pipeline/thin_worlds.py acquitted-site

**How it showed.** One of six `gnss` stations is surveyed 550 m off, under four aircraft. It is named `misplaced` from 69 to 140 s, with nearly the right offset.
Then the name goes, and reports come with a median error of 133 m: 44 are over 150 m off, up to 11 in a row and 176 m. 0.5.0 gives 131, and 57 in a row. With the true survey there are none.

**How often.** One world of 118: seeds 1 to 18, and 101 to 200.

**Cause.** Not traced, and no fix has been tried.

**Test.** `KnownBug.AMisplacedStationWithNoBeaconCanBeAcquittedAndSpoilReports`.

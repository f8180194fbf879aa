# A misplaced station among five spoilt a report before it was named (open)

**Found by** a campaign of odd networks.

    bench/odd_networks.py 2000900963

**How it showed.** One of five beacon-timed stations is surveyed 1.8 km off, under three aircraft and on slow links. The gate withholds nearly everything, and 7% is delivered.
One of the 24 reports is 166 m off, and states 80 m. It comes at 31 s, after a gap of 11 s, and rests on all five stations. The station is named at 51 s. 0.5.0 gives 2 wrong of 32.

**Cause.** Not traced, and no fix has been tried.

**Also seen.** In draw 2000901099, two reports of 7,033 are about 190 m off. Both are of one Mode A/C track with no altitude, on `gnss` clocks. That is within the campaign's target, and was not traced either.

**Test.** `KnownBug.AMisplacedStationAmongFiveCanSpoilAReportBeforeItIsNamed`.

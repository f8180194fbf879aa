# With under 60 stations, a slow fit stopped all reports

**Found by** an independent tester (a model): `slow_fit_stops_a_small_network`.

**How it showed.** 55 stations and 400 aircraft, on three nodes that each shared a core with six busy loops, gave silences of up to 4.2 s. Five more rows of disabled stations cured it.

**Cause.** Under 60 stations a fit may be only 2 s overdue, so that a site which creeps does not go unseen. The tick then waited for a thread of low priority.

**Fix.** A tick that needs so small a fit makes it itself.

**Test.** `FitExchangeTest.NoTickWaitsForAStarvedThreadToMakeASmallFit`.

**Cost.** Such a fit may be made twice.

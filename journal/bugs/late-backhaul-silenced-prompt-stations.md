# A late backhaul silenced the prompt stations

**Found by** an independent tester (a model): `slow_backhaul_silences_prompt_stations`.

**How it showed.** Ten of twenty `gnss` stations fell 2 s behind. The other ten gave 619 and 833 reports in 45 s, where they give 1,326 with that backhaul down.

**Cause.** The late stamps formed replies of their own, and the region's epoch followed whichever came last. Replies far from it counted as failures, until all clocks were thrown away.

**Fix.** While prompt replies come, a region ignores those over 1.25 s behind its epoch. The script then gave 1,275 reports.

**Cost.** The late stations' clocks lapse, and are measured again when their links catch up. No report could use them meanwhile.

**Test.** `TimeSources.HalfANetworkOnALateBackhaulDoesNotSilenceTheOtherHalf`.

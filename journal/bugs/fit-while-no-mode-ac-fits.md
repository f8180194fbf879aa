# The verdict was fit while misstamps hid all Mode A/C

**Found by** an independent tester (a model): `ds.py`, cases `stamp` and `stamp2`.

**How it showed.** One station of five, or every second one of five to seven, stamped Mode A/C late. In 8 networks of 24 no Mode A/C was reported and the verdict was fit.

**Cause.** Both checks began from plots: one names a station that misses them, the other counts those that have no report. Here hardly any reply fitted a place, so there were none.

**Fix.** The judge counts the replies that were heard apart from others and fit no place. Over four for each plot, from the steady codes of three aircraft, give `station_misstamps` with no station named.
Those networks had about 30 for each plot, and 72 others, with echoes, clock steps or no fault, at most 1.4. An assessment then calls no measure of updates `within` unless it would be so with those aircraft missed.

**Cost.** Two numbers from each lane in each tick. [One area of a large network](misstamps-in-one-area-leave-it-fit.md) is still not seen.

**Tests.** `Judging.ModeAcRepliesOfSeveralAircraftThatNearlyAllFitNoPlace…`, `Console.misstamps`, `Assess.NorWhileTheVerdictKnewOfRepliesThatFitNoPlace`.

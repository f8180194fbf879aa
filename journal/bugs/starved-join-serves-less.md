# A starved join can serve less than its better centre (open)

**Found by** judging `StarvedJoining` seed by seed. It had compared only the sum of 32 seeds.

**How it showed.** Both centres and the feed stall, die and shed at random. In 14 of 200 seeds the joined feed served up to 9% fewer seconds of flight than one centre's reports that reached it within 750 ms.

**Cause.** Not traced. It remains with no shedding and no unfit verdict. In seed 9 the loss is spread over the aircraft, in the half of the run that has the most stalls.

**Test.** `KnownBug.AStarvedJoinCanServeLessThanItsBetterCentre`. The other seeds up to 30 must each serve no less.

# A cold start under load puts traffic off for long (open)

**Found by** [the runs of the target](../the-target.md), in their first 6 to 22 s.

**Cause.** Every aircraft and clock is new at once, so the first 2 s cost about 2.6 times the later rate. That is a true overload. While nodes are busy, the share then rises by only 12% a second.

**Not tried.** A quicker rise, since it is the slow one that keeps [a deep overload](deep-overload.md) from shedding whole ticks. The mend is a cheaper start.

**Test.** `KnownBug.TheCostOfAColdStartsFirstSecondsPutsTrafficOffForLong` assumes that cost, at a load of 80%.

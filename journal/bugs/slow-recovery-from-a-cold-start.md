# A cold start under load put traffic off for long

**Found by** [the runs of the target](../the-target.md), in their first 6 to 22 s.

**Cause.** Every aircraft and clock is new at once, so the first 2 s cost about 2.6 times the later rate. That is a true overload. While nodes were busy, the share then rose by only 12% a second.

**Fix.** A large network is [let in gradually](../ramp.md), and [the share rises ever faster](../one-rule.md) while no queue stands.

**Test.** `Overload.OfAColdStartsFirstSecondsEndsSoonAfterThem` assumes that cost, at a load of 80%.

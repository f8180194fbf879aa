# Heights were coasted through a stop

**Found by** an independent tester (a model): `heights_coast_through_a_stop`, and by another: `altitude_is_coasted_through_a_gap`.

**How it showed.** Airliners levelled off during a stop of 13.5 s. Their first reports carried the old climb on, and were up to 229 m off, with a bound of 85 m.

**Cause.** An altitude was brought forward for 25 s, with a variance that grows as a random walk. A climb that ends is a step.

**Fix.** After 6.5 s, in which 3,000 ft a minute makes 100 m, nothing bears a height out, so it is null. If the aircraft was climbing, so are its flight level and its rate of climb. In level flight the level stays, as stale.

**Cost.** Under one radar that turns in 12 s, an aircraft with no ADS-B has a height in about half of its reports.

**What failed.** A limit of 100 m on the old rate times the age took the level from dives that the timing follows well, and from level aircraft with few altitudes. Four tests showed that.

**Test.** `ModeSClaims.AClimbIsNotCarriedThroughAStop`.

# Late links were blamed on the clocks (open)

**Found by** an independent tester (a model): `late_links_blamed_on_clocks`.

**How it showed.** With nine of twenty stations 2 s behind, the verdict had `tick_time_wrong`, though tick time was right.

**Cause.** An agent's clock is read with its link's delay in it. An agent on a late link also tries every gateway, and each gave it a vote, so nine outvoted eleven. The tick clock steers by the same median.

**Fix.** Gateways tell each other readings by station, and each station votes once, with its latest. Delay only makes a clock seem slow, so slow agents do not count against a time that most nodes and a quarter of the agents share.

**Tests.** `Faults.AgentsThatTryEveryGatewayHaveOneVoteEach` and `Faults.LateLinksOfMostAgents…`.

**Cost.** Over 128 stations vote by a fixed sample.

**Open.** If over three quarters of the links are late, the readings are those of fast nodes, and the reason's text names both. Round trips to the agents could tell, and are not measured.
`KnownBugOfFaults.LateLinksOfNearlyAllAgentsGiveTickTimeWrong` has the recipe.

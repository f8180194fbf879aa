# Tick time could only sink while nodes' clocks were slow

**Found by.** An independent tester (a model): `record/slow_clocks_silence`, `clients/minority_of_clocks_degrades`.

**How it showed.** With slow node clocks, late links or a restart took tick time back for good, until there were no reports, under
a verdict of degraded. And 8 wrong agents of 20 degraded a sound service.

**Cause.** Going forward was capped by the nodes' clocks, and going back followed the one gateway whose agents seemed earliest.
The alarm was a vote of gateways, whatever their number of stations.

**Fix.** The stations' time is one median over all agents, from quantiles in the heartbeats. Tick time goes forward to it as far
as any node's clock agrees, and all the way if most nodes' clocks are behind tick time itself. The verdict is unfit when there has
been no report for 6 s while tick time is wrong, or while three aircraft in view go without.

**Tests.** `TickTime.ComesBackToTheStationsAfterAnOutageWhileNodesAreSlow`,
`TickClock.GoesForwardToTheStationsOnlyWithASecondWitness`, `Faults.AMinorityOfAgentsIsOutvotedThoughMostGatewaysHearOnlyThem`,
`Judging.NoReportsWhileAircraftAreInViewIsUnfitWhateverTheCause`.

**Cost.** Up to 280 bytes in each heartbeat.

**Considered.** Always following the agents. If most were an hour fast, reports would be misdated, and then stop for an hour. So
where all nodes agree with tick time and only the agents are ahead, it stays, and the service is silent and unfit.

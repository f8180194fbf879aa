# A backlog drains slowly after a stop, between distant sites

**Open.** Found by the simulation: seed 7801133, the one failure of 10,000 from 7800000 at 0206dd97. It fails at 6889bb11 too.

**How it shows.** Five nodes, 43 ms apart, stop for 14 s in an upgrade. An agent's backlog is then saved after about 33 s, where the limit is 30. Nothing is lost, and the service is fit after 6 s.

**Cause.** A trace showed the gateways taking about one reception a tick, which is the floor of `BacklogPace`. It takes a delay for a queue if that is two ticks over the calmest of the last 20 seconds.
The steady delay here was three ticks. Seconds in the stop, with no block on the way or a far larger allowance for the links, probably set that least delay to none. No mend was tried.

**Test.** `KnownBug.ABacklogDrainsSlowlyAfterAStopBetweenDistantSites`.

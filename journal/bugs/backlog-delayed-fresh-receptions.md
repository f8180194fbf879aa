# On a narrow link the backlog made fresh receptions late

**Found by** an independent tester (a model): `clients/backlog_delays_fresh_on_narrow_link`.

**How it showed.** On 256 kbit/s, only 26 to 34% of fresh receptions reached a tick within 1 s while the spool drained.

**Cause.** The window was all or one: 250 kB, which is 8 s of that link, whenever the last receipt was prompt.

**Fix.** The window starts at 128 receptions, doubles in each round trip, and halves when a fresh receipt takes 200 ms more than the quickest of late. After that it grows by a quarter.
The script now gives 97% within 1 s, and 9% within 0.3 s.

**Test.** `Gateways.OnANarrowLinkABacklogLeavesRoomForFreshReceptions`.

**Tried.** Growing by a quarter from the start drained too slowly after an overload, as `Overload/SlowProcessors` showed.

**Cost.** A drain takes 7 round trips to reach its full speed, and is slower while the cluster answers unevenly.

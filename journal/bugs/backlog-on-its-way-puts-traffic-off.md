# A backlog on its way to a gateway puts fresh traffic off

**Open.** Nothing is lost: what is put off comes again as backlog, too late for a report.

**How it showed.** `NarrowLinks.ABacklogThatFillsThemPutsNoFreshTrafficOff` failed on its seed 1 at 24e9d07d, with 30 receptions put off. It failed none of 160 seeds at 53231f74,
and later 2 of 300 and 4 of 400. At 0.6.0 it is 6 of 200. So it fails a few seeds in a hundred, and any change to the engine may make one of its three seeds do so.

**Cause,** by a trace of that seed. Full links are blamed on fresh traffic unless some gateway has taken backlog that was unsettled in the last half second. But backlog fills a link from the moment that an agent sends it.
The gateways had last taken some 0.7 s before, and the agents' next uploads were still arriving. In the model one upload takes 200 ms of the link. For one tick the links were full and no gateway knew why.

| tried | result |
|---|---|
| An idle pace that rises by 1.06, not 1.1 | No better. |
| No rise of the pace while the delay is high | No better. |
| Backlog also counts for half a second from its arrival | 1 of 400 seeds for 4, which may be chance. At 70 Mbit/s, 1 of 80 for 5, but 228 receptions for 30. At 50 Mbit/s, 27 of 80 for 34. Not kept: it still misses the upload that has not arrived. |

A gateway would have to count a backlog upload from its first byte, or agents would have to announce it on their fresh line. Neither was built.

**Test.** `KnownBug.ABacklogOnNarrowLinksCanPutFreshTrafficOff`.

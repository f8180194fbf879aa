# A station whose link was 2 s late could not connect, and a backlog hardly drained over a long link

**Found by** an independent tester (a model): `record/late_link_cannot_connect`. The backlog was a lead, which the test below confirmed.

**How it showed.** After the nodes' restarts nothing of such a station was saved. With a round trip of 0.7 s, none of a backlog of 20,000 went in 22 s.

**Cause.** Each attempt to connect was given up after 2 s. A receipt counted as overdue after 600 ms at most, whatever the link, so the gateway always seemed to fail, and backlog waited.

**Fix.** A station waits 6 s to connect, with another attempt every 2 s, and 9 s for the handshake. Its patience on a line is counted from the line's round trip. The bound on overdue
follows the link's length, as measured by keep-alives.

**Test.** `Gateways.ALinkThatIsSecondsLateKeepsOneGatewayAndDrainsItsBacklog`, up to 2.05 s each way. `Link.ADiallerOutwaitsALinkThatIs2SLateEachWay` has the longer wait to connect.

**Tried.** Measuring the link by receipts took a slow cluster for a long link, and sent too much twice.

**Cost.** An unreachable node is named in the log after 6 s, not 2.

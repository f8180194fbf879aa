# One station starved the nodes with empty messages

**Found by** an independent tester (a model): `clients/chatty_station_starves_nodes`.

**How it showed.** A flood of keep-alives, questions or refused runs took the node's own thread, and reports came late.

**Cause.** Only receptions had a rate.

**Fix.** Each connection has an allowance for work that brings no reception, and is closed beyond it.

**Test.** `Gateway.AConnectionThatBringsNothingInAFloodOfMessagesIsEnded`.

**Cost.** None for an agent, which sends about 40 messages a second.

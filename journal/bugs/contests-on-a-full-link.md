# An agent stayed with a gateway that saved nothing, and doubled its own queue

**Found by** a reading of the code, and then `TwoCentres.OnANarrowLinkNeitherBacklogNorTroubleMakesFreshReceptionsLate`.

**How it showed.** A concentrator with one unknown station stayed 1.5 s too long with a gateway that answered but saved nothing.

**Cause.** Any refusal excused late receipts, where only one that puts traffic off speaks for the whole cluster.

**Fix.** Only that one does (`Gateways.RefusalsOfAnUnknownStationDoNotExcuseAGatewayThatSavesNothing`).

That gave the narrow link other draws, and fresh receptions waited 1,027 ms. The agent's own backlog had made its receipts overdue, so it sent everything to a second gateway too, over the same full link.
Now no contest begins while the gateway still saves and keep-alives to the other are slow too, until receipts are twice overdue. The longest wait in that test is 726 ms.

**Tried.** Starting none while any backlog is on the link gave 927 ms, and kept agents with a gateway whose own link their backlog had filled.

**Cost.** Beside a slow second gateway, one that only trickles is left up to twice as late. One that stops is left as before (`Gateways.AGatewayThatDiesAmidABacklogIsLeftAsQuickly`).

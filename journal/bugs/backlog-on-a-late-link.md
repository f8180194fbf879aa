# A backlog hardly drained over a link that was 1 s late each way

**Found by** an independent tester (a model): `late_link_backlog_crawls`.

**How it showed.** Under BBR, about 100 old receptions a second were saved.

**Cause.** On such a link TCP often holds the fresh line up for about a round trip. Each wait of over 200 ms was taken for a queue, and halved the backlog's window.

**Fix.** Beyond a round trip of 1.5 s, only a wait that has lasted for two round trips counts. With delayed packets, 100,000 receptions then took 50 s at 1 s each way. At 2.05 s the
pace reached 2,000 a second after 80 s.

**Test.** `Gateways.OnALateLinkReceiptsThatAreOftenHeldUpDoNotStopABacklog`, `Gateways.ABacklogDoesNotSwampALinkThatIsLateAndNarrow`.

**Cost.** On a link that is both late and narrow, fresh receipts take up to 6 s while a backlog drains, not 2.5 s. Shorter links keep the strict rule, since their fresh receptions
still make reports: at 0.6 s each way a backlog drains at about 300 a second.

**Tried.** Allowing half a round trip of queue changed nothing. Allowing 1.1 did not help at 2.05 s each way.

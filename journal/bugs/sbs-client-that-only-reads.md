# An SBS client that closed its sending side at once was dropped

**Found by.** An independent tester (a model).

**How it showed.** Of 40 such clients, 3 to 9 were served.

**Cause.** `Acceptor` took every such peer to have given up, which holds only where the peer must speak.

**Fix.** The SBS server tells it that its peers only read.

**Tests.** `LineServer.AClientThatClosesItsSendingSideAtOnceIsServed`.

# One name whose lookup hung kept a node from dialling any other

**Found by** a reading of the code, after a lead from an independent tester (a model).

**How it showed.** Three real nodes were listed by name. One was killed, and a preloaded library made lookups of its name fail after 5 s. A second was then paused for 1.2 s.
The cluster did not serve again in the 12 s that were watched, and a node took 5 s to stop. With sound lookups it served within 4 s.

**Cause.** Asio looks up all of a loop's hosts in turn on one thread, and the dead node's name was asked for again and again. An attempt to reach a node has 250 ms, which
ended before its turn came. Connections to etcd took the same queue, even to a numeric address. A dead name server would have done the same to every name.

**Fix.** `net::Lookup` gives each name a thread of its own, which nothing waits for. If the answer is a failure or takes over 50 ms, the name's last addresses serve.
The same run now serves within 4 s, also when every name hangs.

**Test.** `Link.ANodeIsDialledByItsNameWhileTheLookupOfAnotherHangs`, `Link.TheLastAddressOfANameServesWhileItsLookupFailsOrHangs`.

**Cost.** With a slow name server, the first attempt after a name has moved goes to its old address.

**Limits.** A program that starts knows no last address, and etcd looks up its peers by itself.

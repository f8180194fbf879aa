# A name's second address is not tried if its first is silent (open)

**Found by.** An independent tester (a model).

**How it showed.** Each node's name had two addresses, and packets to the first were dropped. No report came in 40 s. 0.3.0 is the
same.

**Cause.** `Socket::connect`, `etcd::Client` and `PortProbe` go on to the next address only at an error, and after a time-out
begin again at the first.

**Tried.** Each attempt of a `Dialler` began one address further on. A dialler then connected, and a feed reached the nodes, but
they began a new epoch every 6 s and published nothing, and `wam status` still had no answer. It was taken out. The connections to
etcd were not changed.

**Tests.** `KnownBug.ANamesSecondAddressIsNotTriedIfItsFirstIsSilent`.

# The all-clear stood over a slow disk, a distant voter, or a wall between etcd ports

**Found by** an independent tester (a model): `record/all_clear_over_slow_disk`, `recovery/etcd_ports_cut`.

**How it showed.** With syncs of 520 ms on n1, stopping n2 on the all-clear gave up to 12.5 s of silence. With a firewall between the etcd ports of the two
followers, restarting the third gave up to 2.6 s.

**Cause.** A voter counted if it had voted within 1 s and its own etcd member answered. Neither asks whether it could carry the service.

**Fix.** Heartbeats give the time of the newest cut on the sender's disk. If that is over 175 ms old on arrival for most of 2 s, the member is slow, by its
disk or its link. Each voter also connects to both etcd ports of the others once a second. Either withholds the all-clear, with the node's name.

**Tests.** `Margin.`, `PortProbe.`. One finds the slowest disk that still gets the all-clear, and kills another node.

**Cost.** A cluster with syncs of over about 110 ms, or a round trip of over about 160 ms, has no all-clear. The probe is only a TCP connection, so it
misses a fault of TLS between two followers.

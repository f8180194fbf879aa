# On very slow machines, a reboot of 10 s costs etcd its quorum (open)

**Found by** an independent tester (a model): `vote_passing_on_slow_machines_stops_reports`.

**How it showed.** Four nodes in three zones each had a tenth of a core. A voter returned after 10 s. In three runs of five, new epochs followed, with up to 8.5 s of silence.

**Likely cause.** Its vote is taken and given back within a second, so two nodes join an etcd of two at once. No fix was tried.

**Test.** None yet.

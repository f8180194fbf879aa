# `wam archive` fails after voters are put back by hand (open)

**Found by** an independent tester (a model): `no_archive_after_a_restore`.

**How it showed.** The voters began on an archive that starts after the first tick, and another node was away. The archive took them for nodes that have yet to fetch their start. 0.5.0 did not.

No fix was tried, and it has no test yet.

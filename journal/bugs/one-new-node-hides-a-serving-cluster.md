# One upgraded node made status call a serving cluster stopped

**Found by** an independent tester (a model): `one_new_node_hides_a_serving_cluster`.

**How it showed.** A node restarted after the packages were installed. The new `wam status` said `NOT SERVING`, while the two old nodes gave reports.

**Cause.** It looked for nodes of another release only if none at all gave a status, and never for two centres.

**Fix.** It looks whenever none says that it serves, and for each centre.

**Test.** Only the script, which needs the old program.

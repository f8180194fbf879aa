# A node trusted the audit in a copy of another's folder

**Found by** an independent tester (a model): `operator/copied_folder`.

**How it showed.** Of four nodes, two were started on copies of a third's folder. Each got the all-clear within 3 s, and a wipe of the fourth lost receptions.

**Cause.** The audit log named the keepers among whom the blocks were shared out, and not the node whose share it was.

**Fix.** A share names its node too. Where every node holds every block, any node's audit is true for all, and is still used.

**Test.** `Absence.NodeOnACopyOfAnothersFolder...`.

**Cost.** In a cluster of four or more, the audits of 0.3.0 name no node. After the upgrade each node reads its whole share once before the all-clear.

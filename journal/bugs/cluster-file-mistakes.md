# Mistakes in the cluster file passed

**Found by** an independent tester (a model): `stress/cluster_file_mistakes_pass`.

**How it showed.** A host with a port failed with no file or line. Three nodes in two zones, 64 copies on three nodes and an unknown role were accepted.

**Cause.** The reader lacked those checks.

**Fix.** Each is refused with its line. Two voters may still share a zone if the nodes lie in three, and copies may exceed the present nodes, since the cluster itself writes such files.

**Test.** `ClusterFile.AMistakeIsNamedWithItsLine`.

**Cost.** None.

# Repair looped on a disk that gave nothing back, and missed deleted files

**Found by** an independent tester (a model): `recovery/repair_loops_on_bad_reads`, `recovery/deleted_files_never_mended`.

**How it showed.** With every read failing, a node wrote 83 MB in 40 s, against 1.8 MB on another, and status had no problem. Files that were
deleted under a running node were not fetched again, under the all-clear.

**Cause.** Any change in what was lacking counted as progress, so cuts and blocks were fetched in turn without end. A failed read looked like a hole.
The sizes of the files that the audit had covered were compared only at a start.

**Fix.** Only less to fetch is progress. What is fetched in place of something unreadable is read back. If it is lacking again, the node
names its disk, withholds the all-clear, and fetches nothing for 15 s. What could not be read is never called lost. The sizes are compared
before each saving of the audit log, and a loss starts the audit afresh.

**Tests.** `Absence.DiskThatGivesNothingBack...`, `Absence.FilesDeletedUnderANode...`, `Scrub.MendsASectorThatCannotBeRead`.

**Cost.** The folder is listed every 30 s. The all-clear can stand for that long after a deletion. A file that is both begun and deleted
between two savings is left to the scrub.

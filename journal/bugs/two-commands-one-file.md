# Two commands that replaced one file spoiled each other's work

**Found by** a reading of the code.

**How it showed.** Of four `wam issue` into one folder at once, about half failed with "was deleted while it was being written" or "cannot rename". A slow command could write older
settings over a later revocation in the cluster file.

**Cause.** All writers of a file shared one temporary name, and each wrote what it had read earlier.

**Fix.** `FolderLock` is held while a file is replaced, and over the whole of a bundle or a new cluster. A command that finds the cluster file changed asks the nodes again before it writes.

**Test.** `ClusterFile.WritersAtOnceAllSucceedAndLeaveItWhole`, `Keys.ASlowCommandLeavesALaterRevocationInTheClusterFile`.

**Cost.** A command waits for another that is writing in its folder, and fails after a minute. A file system that cannot lock a folder is as before.

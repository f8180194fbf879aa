# Under the packaged unit, a disk that nothing foretold still hides a stopped agent's spool (open)

**Found by** a reading of the code.

**Recipe.** Let `wam-station@N` spool while its cluster is away. Stop it, mount a disk that fstab does not list on `/var/lib/wam`, and start it. The files stay under the mount, and the log says how to move them.

**Cause.** The sandbox makes the spool and the refuge two mounts, which [no hard link](spool-disk-mounted-late.md) crosses.

**Tried.** The file in the refuge, and a symbolic link in the spool. An independent tester (a model) copied such a spool to another machine with `cp -a`, and it sent nothing and said nothing. That was worse, so it was undone.
Writing each file twice would double the spool's size and the wear of flash memory.

**Test.** `KnownBug.ADiskThatNothingForetoldHidesASpoolThatHasNoLinks`.

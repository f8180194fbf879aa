# Under the packaged unit, a disk that nothing foretold hid a stopped agent's spool

**Found by** a reading of the code.

**How it showed.** `wam-station@N` spooled while its cluster was away, and was stopped. A disk that fstab does not list was mounted on `/var/lib/wam`. The next agent sent nothing of the files under it.

**Cause.** The sandbox makes the spool and the refuge two mounts, which [no hard link](spool-disk-mounted-late.md) crosses.

**Fix.** Before each start the unit runs `uncover-spool` outside the sandbox. In a mount namespace of its own it looks under the mounts below `/var/lib`, and renames what is hidden there into the refuge, as the refuge's owner.

**Tried.** The file in the refuge, and a symbolic link in the spool. An independent tester (a model) copied such a spool to another machine with `cp -a`, and it sent nothing and said nothing. That was worse, so it was undone.
Writing each file twice would double the spool's size and the wear of flash memory. Opening all of `/var/lib` to the agent would let it write a node's data.

**Cost.** A script of a few lines runs as root. A spool on a third disk that a fourth covers is still only named in the log.

**Test.** `Packaging.TheUnitUncoversASpoolThatADiskHides` runs the unit's own line on real mounts. systemd itself was not run.

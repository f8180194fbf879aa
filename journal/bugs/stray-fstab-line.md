# An empty line of fstab stopped every archive

**Found by** an independent tester (a model): `stray_fstab_line_stops_the_archive`.

**How it showed.** With an empty line that ended in CR LF, `wam archive` said "its disk is not mounted at ;" and exited with 2. By reading, an agent would have stayed in its refuge.

**Cause.** `getmntent` gives such a line an empty mount point, which is above every path.

**Fix.** libmount reads the tables, as it does for mount(8). Only an absolute path is a mount point.

**Cost.** One more shared library, which every Debian system has.

**Test.** `Mounts.LinesThatNameNoMountPointAreSkipped`.

# A joined feed's files had holes that nothing named

**Found by** an independent tester (a model), with `outage_leaves_unmarked_hole.py`.

**How it showed.** The feed's line to both centres was cut for 20 s. The files and standard output had 0 of 488 reports of that time, no gap was named, and the exit code was 0.

**Cause.** The feed heard each centre as a display does, and dropped stale reports before any file saw them. A gap was looked for only when a file was opened.

**Fix.** Only displays drop what is stale, so a short outage is filled. `Coverage` finds every other hole from the ticks that really led the picture: one centre's tick that does not follow its last, a step in time at a
change of centre, or an unfit centre's ticks while the fit one is not heard. It need not know the cause. Filling a long outage too would keep displays dark while the past came, so those are named and fetched.

**Cost.** The record may now hold reports that came too late for any display; `received_ns` tells. Standard output has its gaps only in the log, since its readers expect a report on each line.
Reports that a centre would only have filled in beside a fit one make no gap while it is not heard.

**Tests.** `JoinedFile.*`, and `JoinedFiles.NoRunOfFaultsLeavesAHoleUnnamedOrNamesOneTwice`, which passed 400 seeds and keeps six.

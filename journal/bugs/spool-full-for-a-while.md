# A spool disk that is full for a while in an outage loses that while (open)

**Found by.** An independent tester (a model).

**How it showed.** The cluster was away, and the spool's disk was full for 6 s. All of those seconds were lost, and counted.

**Cause.** The spool tries each run once. The sender's memory is filled by runs that are also on disk, and it does not know which
are not, so it lets those go like any other.

**Tried.** Nothing. The spool could keep a bounded queue of refused runs and write them later. They would then be out of order in
their files, and `Spool::settle` finds a run's file by its range of numbers.

**Tests.** `KnownBug.WhatAFullDiskRefusedIsNotWrittenOnceItHasRoom`.

# The oldest span expired under a reader

**Found by** an independent tester (a model), by reading.

**How it showed.** `wam export`, `replay` or `archive` with no `--from` began at the oldest span of a running node. If retention deleted
that first, the command failed, and called the data missing or damaged.

**Cause.** Files were listed at the start and opened when they were needed.

**Fix.** The oldest 16 files of each kind are opened before the floors are read. A reader that retention still overtakes says so.

**Test.** `Folders.TheOldestSpanIsReadThoughItExpiresMeanwhile`.

**Cost.** Up to 192 descriptors. The space of those files is freed only when the command ends.

# A disk of a lost history outranked the present one

**Found by** an independent tester (a model): `old_disk_after_founding`, `agent_deaf_after_founding`. For folders that are put back it was known from reading.

**How it showed.** History began again on empty disks, and one node later started on its old disk. The two sound nodes gave up their settled ticks, spliced the two histories,
or stopped serving. Agents ignored every later change of members.

**Cause.** The new history counted epochs from 1, and the highest position wins. Only `wam restore` went by the clock.

**Fix.** Every epoch's number is at least the seconds since 2025, by the founders' middle clock.

**Test.** `PutBack.ADiskOfTheLostHistoryReplacesNothingWhenItReturns`. The planted bug `forget_the_promised_epoch` runs under slow clocks, since right ones would hide it.

**Cost.** Epochs have eight digits. Clocks alone [did not settle it](an-old-disk-wins-after-wrong-clocks.md). After a start on empty disks by
mistake, the old history comes back only if all nodes are stopped, and started on the old disks together.

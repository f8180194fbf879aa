# A Radarcape that never had a lock was taken to have one

**Found by** an independent tester (a model): `audit5/radarcape_unlocked_from_the_start`.

**How it showed.** With GPS status 0xA0 the agent sent no note of a lost lock in 11 s.

**Cause.** It believed no status until one of the five low bits had been set. It also overlooked a receiver that stamps
by its own counter for want of UTC.

**Fix.** Any of the seven low bits shows that the firmware fills them in. The counter's bit without UTC is a lost lock.

**Test.** `BeastDecoder.ARadarcapeMayLackItsLockFromTheStart`. The bits are as beast-splitter reads them; no real
receiver was tried.

**Cost.** None.

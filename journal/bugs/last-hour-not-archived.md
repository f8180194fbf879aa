# A node that stopped in an hour's last 5 s had that hour left out

**Found by** an independent tester (a model): `last_hour_is_not_archived`.

**How it showed.** The run at five past said `nothing to add`, and exited with 0.

**Cause.** The 5 s by which a running node may lag were counted from the hour, not from the present. The range was then left open, and rounded down to the hour before.

**Fix.** An hour that has ended by the clock is always copied. The run exits with 1 if the folders end before it, and over 5 s ago.

**Cost.** None.

**Test.** `LastHour.IsCopiedAndItsEndIsMissed`.

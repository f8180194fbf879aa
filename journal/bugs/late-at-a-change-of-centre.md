# Late reports at a change of centre

**Open.** In [runs Q and T](../the-target-in-0.7.0.md) of the target, the joined feed gave 6 and 98 reports over 1.5 s old. In both the first was at the loss, and the surviving centre was overloaded.

**Cause.** The feed holds the second centre's ticks until the first is 250 ms behind it, or has been silent for 1.1 s of the second's traffic. If the second stalls too, neither comes soon. The change then releases all that waited, whatever its age.
A centre's own [limit on age](../overdue-ticks.md) knows nothing of that wait. The feed's trace of run T, in ms from the start:

| tick of the far centre | its time | received | shown |
|---|---|---|---|
| 1318 | 34,874 | 35,243 | 36,339 |
| 1319 | 34,922 | 35,767 | 36,339 |
| 1321 | 35,022 | 36,072 | 36,339 |
| 1322, the first that is 250 ms ahead | 35,171 | 36,339 | 36,339 |

**Tried.** At a change, show nothing that is over 1,450 ms old. The test below then passes, but a joined file loses those reports with no gap named, which fails two tests of `JoinedFile`. So it was taken out.
A file wants late reports, and a live consumer does not. The mend must tell the two apart, or name the gap.

**Test.** `KnownBug.WhatWaitedForAChangeOfCentreIsShownPastTheDeadline`.

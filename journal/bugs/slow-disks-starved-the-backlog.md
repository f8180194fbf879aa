# Slow disks starved the backlog

**Found by** an independent tester (a model): `slow_disks_starve_the_backlog`.

**How it showed.** With syncs of 80 ms the cluster was healthy, but saved about 1% of a backlog of 60,000 receptions in a minute.

**Cause.** A gateway took no backlog while over six of its blocks were unsettled, after an allowance for round trips. Slow disks always have that many.

**Fix.** That rule is gone. The pace still yields to a delay that [grows](slow-backlog-after-a-stop.md), and stops when the cluster sheds or its links are full. The script's backlog is now saved within 10 s.

Pacing by the shedding level alone was not built. That level sees only the engine's queue, and only from 250 ms.

**Cost.** Backlogs on narrow links drain a little more slowly. These are 80 seeds at each rate, of the scene of `NarrowLinks.ABacklogThatFillsThemPutsNoFreshTrafficOff`:

| Mbit/s | mean time to drain, before and after (30 s at most) | runs that put fresh traffic off | oldest report |
|---|---|---|---|
| 100 | 9.4, 9.9 s | 0, 0 | 764, 641 ms |
| 70 | 19.0, 20.1 s | 2, 4 | 939, 1,189 ms |
| 50 | 28.6, 29.4 s | 43, 52 | 1,663, 1,597 ms |

A queue stands from 50 ms. With 60 ms, six seeds of 20 failed `Overload.BacklogUsesOnlyWhatFreshTrafficLeaves`; with 50 none does, as before.

**Tests.** `ABacklogDrains.OnSlowDisks` and `OnDisksThatHaveJustBecomeSlow`.

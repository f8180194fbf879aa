# The limits on age added up to more than 1.5 s (open)

**Found by** an independent tester (a model): `backlog_on_half_full_links_gives_late_reports`, `flapping_site_gives_late_reports`, `overload_gives_late_reports`.

**How it showed.** Reports were up to 1.8 s old, and 2.8 s in one overload of 2.9 times.

**Cause.** A report could be 1,100 ms old at its tick, or 750 ms while work was shed, however long that tick was likely to wait. Traces showed three reasons why waits were long, too.

**Fix.** Each cut carries the limit, from the recent lag, the voters' distance and any sign of strain (`ticks/age_limit.h`). Lanes and tiles apply it before a slot counts as served, so a later reply can fill that.

| why ticks waited | now |
|---|---|
| Starved gateways took everything for the first second, since cuts still came, though without their blocks. | A gateway also tightens when its own blocks wait. |
| Ticks that were shed whole counted as work done, so the share leapt from 4 to 100% amid the overload. | They count as 30% of the traffic. |
| The patience with a lease's partner was twice etcd's time to answer, which between sites is four round trips. | Distance is taken out of that time. At 56 ms the longest wait fell from 583 to 496 ms. |

Three real nodes, and three or four spells of each. The share is of the reports that came with no fault, and counts only those on time.

| | oldest report, before and now | late reports | share |
|---|---|---|---|
| a site flaps | 1,633, 1,486 ms | 60, 0 | 97 to 98%, 95 to 96% |
| a threefold overload at the peak, for 8 of 12 s | 2,096, 1,366 ms | 546, 0 | 48 to 82%, 54 to 68% |

**Tests.** `AgeLimit.AndTheWaitOfItsTickAddUpToNoMoreThanThePromise`, `Publisher.DropsReportsThatAreOlderThanTheirCutAllows`, `Ration.TightensByItselfIfItIsStarvedAndCutsComeWithoutItsBlocks`.
The counting of shed ticks and the shorter patience have no test of their own.

**Cost.** A field in the cut. Between sites 56 ms apart, a link can be about 0.87 s late and still be of use, where it was 0.97 s. With half the links 0.85 s late, that took 4% of the reports with no fault.
Links over about 0.65 s late serve no report under strain, which now begins sooner.

**Tried.** Keeping nine round trips in hand at any distance. At 80 ms, a network whose links were all 0.8 s late then had no reports at all, to avoid a late tick at each failure.

**What remains (open).** So at most 500 ms is kept, and beyond 60 ms a failure can make the reports of late links late (`KnownBug.AFailureBetweenSitesOver60MsApartMakesTheReportsOfLateLinksLate`).
The limit is a forecast, so [a deep enough overload is still late](deep-overload.md).

[Stations that return together](stations-return-together.md) were a cause of their own.

At 56 ms the margin is nil. `flapping_site_gives_late_reports` has failed by 11 ms, and at ce06b92d its one run passed by 7, with no change that was meant for it. Keeping more in hand would take more reports from the late links at all times.

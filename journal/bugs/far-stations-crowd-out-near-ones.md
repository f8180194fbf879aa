# Far stations kept the near ones out of a Mode S group

**Found by** an independent tester (a model): `quick_far_stations_crowd_out_near_ones`, `island_outvoted_by_mainland`. 0.3.0 has both.

**How it showed.** On a coast of 140 stations, 10 of 12 airliners had almost no reports, under a fit verdict. An aircraft over an island had 0 to 40% of its reports
if a larger mainland heard it too.

**Cause.** A group kept the first 20 stations to deliver, and was solved as soon as it was full. Neighbours share a backhaul, so those were a clump far to one side.
Of several islands of time the largest was taken, whatever its geometry. And while a report was due, every reply went ahead with its first five stations.

**Fix.** A full group keeps the ten nearest and a sample of the rest by a hash of the station, which does not depend on the order of delivery. Only a due reply goes ahead of the prompt links,
and only until one fix has fallen short of a report. Each island with five stations is solved, and the largest that is sharp enough for a report is kept, or else the sharpest.

**Tests.** `ModeSGroup.*`.

**Cost.** On one new seed each of `peak`, `dense-radio`, `late-links`, `transponder-faults` and `ordinary-day`, Mode S delivery and error were as good. The median age rose by 1 ms at most.
The processor time of `wam solve` went by -3 to +16%, in single runs on a busy machine.

**What failed.** Always taking the sharpest let four stations with a misplaced beacon outrank twelve sound ones, with errors of 600 m (a second tester's `small_island_beats_mainland`).

**Not taken.** The 20 nearest alone may all be at one airport.

**Late links.** If the near stations' links were late, a coarse fix from far ones was still taken first, and the late receptions were then of a reply that was done with.
With links of 300 to 900 ms, 0 to 83% of the reports came. Now an aircraft whose fixes fall short, and which misses a reception, waits that long for the next 30 s, and 97 to 100% come
(`ModeSGroup.FarStationsWithPromptLinksDoNotKeepOutNearOnesWithLateLinks`). On one new seed, `late-links` went from 99.79 to 99.81%, and its oldest report from 973 to 1,073 ms at the tick.
The figures of `peak` and `ordinary-day` did not change. A second tester found that new aircraft, whose first report takes a while anyway, began to wait for nothing, so they get 3 s
(`ModeSGroup.ANewAircraftDoesNotWaitForALateLink...`).
Just after a cold start with many late links, 14% of aircraft still wait for 30 s where they need not, and their reports are then up to 1.07 s old at the tick.
The wait also ends when nothing is late (`ModeSGroup.RepliesStopWaiting...`).
Waiting whenever a fix fell short was not taken: it would age the reports at every edge of coverage, with no late link to gain from.

# Stations that returned together gave late reports

**Found by** an independent tester (a model): `backlog_on_half_full_links_gives_late_reports`.

**How it showed.** Each node's link had twice the room that it needed, and 50 stations were cut off for 8 s. As they returned, reports were up to 2.1 s old.

**Cause.** Each agent sent its last 1.5 s at once, as fresh. The oldest of it came first and made reports that were already 1 s old, and their tick then waited up to 1 s behind the rest.
No sign of strain comes before that tick.

**Fix.** An agent that has heard from no node for 1.5 s keeps only 100 ms as fresh, and sends the rest as backlog. This replaces a like rule that held only with two centres.
Older agents and TCP's buffers still send a burst, so for 1.5 s after all stations were silent, cuts allow only reports under 400 ms old.

| | oldest report, before and now | reports |
|---|---|---|
| real nodes, a cut of 8 s, 6 and 10 returns | 1,784, 605 ms | 2,420, 2,480 in 10 s |
| real nodes, a cut of 2 s, 8 and 6 returns | 1,239, 464 ms | 2,360, 2,350 in 10 s |
| the simulation, 30 seeds: runs in which some tick could have had a late report | 29, 2 | 10, 21 in 6 s |

Those two are of the backlog that follows, as it fills the links.

**Tests.** `NarrowLinks.StationsThatReturnTogetherGiveNoLateReport`, `Gateways.AStationThatReturnsSendsNoBurst`.

At first any 1.2 s with no receptions counted. An independent tester (a model) showed with `quiet_sky_is_silenced` that a nearly empty sky on slow links then had no reports at all.
Keep-alives now count as word from a station (`Proposing.OnlyStationsThatWereAwayLowerTheLimitOnAgeAndAQuietSkyDoesNot`).

**Cost.** After all stations were silent for 1.2 s, links over about 0.3 s late serve no report for 1.5 s.

**The backlog that follows.** A pace that a small delay had held for 3 s took that delay for calm, and then rose at its boldest: fourfold in half a second, on links that were already full.
It now begins to rise gently. Of 120 seeds, 8 have a possibly late report or a quarter fewer, where 11 had. Slowing the rise at every pause left 8 as well, and both together 9.

The rise now also slows as the delay nears the pause. Each option was run on 30 returns, of which 18 had failed in some trial, and on 14 large backlogs over links of 60 and 100 Mbit/s.

| | returns that failed | backlogs that put fresh traffic off |
|---|---|---|
| the gentle start alone | 8 | 5 |
| a fall also undoes the last ten ticks' rise | 6 | 4 |
| only the least is taken while the delay is 50 ms up | 3 | 2, and a test's backlog was saved too late |
| **the rise slows towards the pause** | 6 | 1 |
| the last two together | 8 | 3 |

These are few runs, and none of the options closes either bug.

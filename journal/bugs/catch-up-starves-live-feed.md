# Consumers that caught up made live reports late, and blanked displays

**Found by** an independent tester (a model): `catch_up_starves_live_feed`. The lead `file_catching_up_blanks_displays` was confirmed with shaped links.

**How it showed.** Eight consumers that resumed from report 1 at the peak filled the nodes' links of 100 Mbit/s, and every feed was late. On a consumer's own narrow
link, a file that caught up on 85 s darkened the displays of the same feed:

| link, in live connections | its queue | reports shown before | after |
|---|---|---|---|
| 5 | 0.5 s | 5% | 100% |
| 5 | 2 s | 0% | 100% |
| 8 | 0.5 s | 87% | 100% |
| 8 | 2 s | 47% | 100% |
| 3, too narrow for the four connections | 0.5 s | 5% | 3% |

Each is one run.

**Cause.** A node sent the past as fast as TCP took it, and TCP fills the queue of the narrowest link. A feed then also dialled a third node, because one was behind another.

**Fix.** `CatchUpPace` keeps in transit only what the link delivers in a round trip and 30 ms, but never falls below 1.1 times the live pace. A fixed rate would
have been too fast for a narrow link or too slow for a day of history. No third node is dialled for being behind while catching up.

**Test.** The tests of `CatchUpPace`, on a model of a link. No test of the project shapes a real link.

**Cost.** A minute of the peak takes 0.35 s to fetch on loopback, and took 0.27 s. With the eight consumers, the oldest live report was 627 ms old, against 236 ms without.
A proxy that acknowledges on the consumer's behalf hides the link beyond it.

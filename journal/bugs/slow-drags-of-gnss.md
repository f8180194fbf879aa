# A drag of GNSS that a few aircraft cannot see spoils reports

**Open.** Found by `bench/odd_networks.py --attack drag`, in 3,000 draws from 900030000. Nine draws have 12 reports that are 150 to 200 m off, at most three in a row.

**Cause.** In seven of them the drag is 44 to 102 ns/s. That moves a fix by under 40 m a second, which a gentle manoeuvre does too, so no track is held.
The replies of a few aircraft, or of low ones, take up nearly all of it in their places, so the region sees it late. In draw 900030850, under four low aircraft, the clocks were still trusted after 14 s.
The other two are single reports, 3 s into a drag of 290 ns/s and 7 s after a step back. Their cause was not traced further.

Each station's true error, [laid beside the fixes](../errors-by-station.md) of five of the Mode S cases, shows two kinds:

| draws | what the stations showed |
|---|---|
| 900030405, 900030939, 900032663 | 3 to 6 s into the drag, clocks are only 30 to 80 m apart, and the geometry multiplies that. Chi-square stays about 1 for each spare station, or less. |
| 900030176, 900030903 | 10 to 12 s into it, clocks are 220 to 280 m apart, yet each is stated to 30 m or better. Fixes with two to five to spare have a chi-square under 2, so no test of one fix could find them. |

[Allowing for a turn after fixes in doubt](../gate-on-risk.md#a-track-that-coasts-through-doubt) leaves 12.

**Tried.** [The journal](../time-sources.md#tracks-that-leave-their-course) has the trials. Withholding every fix on GNSS that no other aircraft could check would close it. That is not built, and would silence the thin skies in which GNSS is most needed.

[Never holding a clock's rate](gnss-clocks-trusted-by-a-timer.md) left 3 of the 12, and cost thin skies most of their reports. Giving the gate a drag of each group of neighbours,
as far as the last 1.5 s of replies left it free, saved one or two for 150 lines. Neither was kept.

**Test.** `KnownBug.ADragOfGnssThatAFewAircraftCannotSeeSpoilsReports`.

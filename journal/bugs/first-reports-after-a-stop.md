# Some of the first reports after a stop are wrong

**Partly mended.** Found by an independent checker (a model), in the drill `flicker` on `faulty-time-sources.toml`: four reports were 218 to 397 m off, in ellipses of 33 to 66 m, just after a stop of 6.6 s.

**Cause.** I laid [each station's true error](../errors-by-station.md) beside ten wrong fixes. One station was 60 to 420 m off, or sometimes two, where the others could hardly test it.
Most of the smaller errors were gone by the next reply, as an echo's are. The largest came as the jamming ended, and two aircraft shared one for 0.2 s, so I take those for steps of GNSS clocks.
A track's prediction usually exposes both. After a gap the track allows for a turn, and goes wherever the fix puts it. So does a new track.

**The mend.** Each of those tracks had jumped over 120 m from its prediction, which few sound ones do. `JumpWatch` holds a Mode S track's reports after its first fix, or one that moves it over 75 m.
They resume at a fix that keeps the promise without any one of its stations, or at one that agrees 0.5 s later. Meanwhile no single Mode A/C reply fills a slot from that track.

Each run has five stops of 3 to 7 s under 600 aircraft, as in `tests/pipeline/stops.py`, except 8105 with its one.

| seeds | tried | wrong reports | points of delivery lost |
|---|---|---|---|
| 8301 to 8312 | Use a clock that aircraft time only after three replies, following 3 s of silence (commit f4f250cd) | 14 for 12 | 0.3 |
| | After a gap of 3 s, wait for a second fix unless three stations are to spare (commit ebd4ede2) | 3 for 12 | 0.55; LocaRDS 2.3 |
| 8105, 8301 to 8329 | Watch jumps, and let the very next fix bear one out | 5 for 29 | 0.07 |
| | Wait 0.5 s for it | 3 | 0.10 |
| | The same with 100 m, 2.5 deviations for 3, and one spare measurement for two | 4 | 0.04 |
| 8601 to 8660 | Also fill no slot, and count stations that were left out against the spare ones, which mended those 3 | 3 for 55 | 0.12 |
| 8701 to 8742 | Also let no coarse fix bear a jump out (8618), and ask four spare where GNSS clocks may step together (8622). Chosen. | 0 for 38 | 0.17 |

The last row's program also has [the mend for fixes in doubt](../gate-on-risk.md), and those of Mode A/C made beside it. `peak` 41002 loses 0.003 point, and LocaRDS falls from 71.7 to 70.8%.
Before the last step, `ordinary-day` lost 0.02 and 0.07 point on seeds 41003 and 7101, and 100 odd networks of 60 s from 15100001 lost 0.02.

**New tracks.** With one of four clocks stepped for a track's first 0.3 s, 48 flights had 21 wrong reports, and now have none. The checker's report that was 403 m off in an overload may be of this kind.
Five patterns of `--shed` on its seed did not reproduce it. With no GNSS clocks, the very next fix bears out a first one: the wait cost `ATrackDoesNotFollowItsImageInALineOfStations` a report that it needs.

**Open.** In seed 8606 one report is 151 m off, on nine stations. Its prediction was only 38 m from that fix, so nothing jumped. One station was still 80 m late 2 s afterwards.
[The drills after the mend](../independent-check.md) found more. `multiple` 9305 had four Mode S reports 161 to 196 m off, after a stop of 20 s amid spoofing, where 6889bb11 gave one. `flicker` 9303 had a Mode A/C report 209 m off. Neither is traced.

Of 600 thin skies in which GNSS steps or is dragged around a stop of 3 to 20 s, three have one wrong report each. They are the draws of `--attack step` from 901300001 and `--attack drag` from 901400001, with `--stops 1`: 901300028, 901400109 and 901400254.

**Tests.** `TimeSources.TheFirstReportsAfterAStopAreRight`, `ModeSJumps.*` and `Stops.*`. `KnownBug.AFirstReportAfterAStopAmidADragOfGnssCanBeWrong` has the last two draws.

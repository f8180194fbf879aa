# Each station's true error, laid beside the fix

**Problem.** Three odd networks still gave wrong reports, and 11 of 1,000 held under 85% in their ellipses. All had been put down to faint echoes or to a slow fit, from the reports alone.

**Method.** A fix's residuals, plus its true error projected on each line of sight, give what each station was really off by. I logged that beside every wrong report, with the fit in force.
It showed six causes, and only the last was faint echoes.

| draw | what the stations showed | the mend | without it | with it |
|---|---|---|---|---|
| 11001510 | Sound fixes were under 100 m off, and the reports 160 to 210 m. The track lagged in a hard turn along its weak axis. Fixes in doubt, whose whitened misses are nearly 0, kept erasing its lean. | A coarse fix erases less, and the ellipse holds the lean. | 4 wrong; 2 with either half | none |
| 11002599, 11002672, 11002852, 13034487 | Whole cells stood 30 to 80 m off, for minutes. | [A tie by aircraft follows rates faster.](traffic-ties.md#a-held-tie-lagged) | 84, 82 and 77% in the ellipse; 7 wrong in the last | 95 to 99%; none |
| 11002818 | The fit took a beacon in feet for air of 700 N-units. | The air's prior has no long tail towards denser layers. | 42% | 100% |
| 13030139 | A station crept, right under the aircraft. Its height left its altitude by 200 m in 12 s. | An offset that moves faster than its variance allows widens the height's error. | 5 heights wrong | none |
| 11002810, found on the way | A lone beacon crept under Mode A/C alone, so the fit had no reply. The tile saw the misfit, and blamed only stamps. | Untested places gain odds as the stamps do. | 4 wrong, 67% delivered | none, 58% |
| 9201218 | Two of five stations were 10 to 15 m off, with next to no residual. | Each station has 12 m² more lasting variance, divided by the spare measurements. Clocks' own count 0.55, for 0.7. | 81%, 87% delivered | 88%, 85% |

## What failed

- **Air with a long tail only where it is thin.** Air that does not thin was then never learned.
- **A wall in the air's prior, at 380 to 450 N-units.** It mended the draw too, but good fixes under a lone creeping beacon fell from 41% to between 38 and 39.7%.
- **Doubting a height that one station alone holds against the altitude.** It changed nothing in 13030139, probably since the map there was too vague for the two to disagree.
- **Letting a fix refute only 95% of a likely fault.** With the tie mended, 13034487 had no wrong report left, and this took it from 91 to 77% delivered.
- **Whitening the lean along the fix's own axes.** It left all four wrong reports of 11001510.
- **A flat 5 m² for faint echoes, with 0.4 of the clocks' variance.** On 363 draws of under 25 stations, disciplined clocks pooled to 98.1% and counters to 94.8%.
  Quiet clocks are too narrow only where few stations test them.

The wider error made a new aircraft at the edge of coverage wait for a late link, as one 300 m farther out already did. A track within 60 m now gets 8 s for its first report, which mended both.

## What the next draws showed

1,000 new draws from 11003001 had two misses, and six ellipses under 85%. Two more were among 314 of the hardest kind: those from 13040001 to 13048000 with a mid-run fault, under 16 stations
and under ten aircraft, 85% of them Mode A/C. One of those, 13042763, is a [lone beacon that creeps](tests-that-age.md).

| draw | what the stations showed | the mend | without it | with it |
|---|---|---|---|---|
| 11003820, with no fault | The map took off an echo of up to 250 m that was not there. Each fit moved every station's echo by its whole left-out residual. That is Jacobi's iteration, which diverges where few stations are to spare. | A sector goes 1.5 times its redundancy of the way, and states the rest as its error. | 89 wrong, 93% delivered | none, 99% |
| 11003552, 11001469 | An echo of 18 m, at a gain of 6. The lasting error was 40 to 45 m. | A Mode S report's lasting error may be 37.5 m. At 40 m four were still wrong. | 11 wrong, 49%; 3 wrong | none, 40%; 1 |
| 13044976 | A station crept where the one Mode S aircraft could not see it. A Mode A/C track followed it 370 m up and 200 m aside. | A track's drift from its altitude counts in its ellipse, by the slope between the two. | 8 wrong, 85% | none, 82% |
| An overload drill | After 9 s unheard in a hard turn, one coarse fix was published on the straight line, 1 km off. | A gap of over 3 s allows for a manoeuvre. | | |

The drift rule cost those 314 draws 0.03 point. All four together cost the first minute of `ordinary-day` 7101 0.25 point. With the limit on Mode A/C too, that class lost 2.7 points, so it has none.

For 13044976 three things failed. The track's distance from the map of heights, or from its own reported height, was within their errors. Weighing every station's creep at up to 55 times its odds left five wrong, and cost 0.7 point.

Low skies pooled to 97.9%, so some of the lasting variance now goes by range, as the air's does: 20 mm for each km, with 9 m² for faint echoes and 0.45 of the clocks'.

With the damped map, seed 3 of `EchoesOnTheOnlyBeaconsPaths…` kept a wrong story until 50 s, and its heights were wrong meanwhile. A small region that questions a station's place now also starts from its likeliest path echo.

**A ghost in the paths.** In 11005167 two stations were 2.5 km off at 6 s, and less by a factor of 0.56 in each 0.2 s. I took that for clocks that were settling, but the clocks stood still.
The factor was that of a path's running mean, which was fading from a gross residual that had ended. The fit took it for an error of the path, and moved the cell beyond. Such a mean now ends with its cause.

**A fit that diverged.** 11005685 had no wrong report, so no count showed it. I noticed only that it was still running. Paths that were 20 km off for a moment threw the air to 900 times its density, and sites 10,000 km away.
No step came back: there was no report in 294 s, for 545 s of processor time. A story with a site over 1,000 km off now starts again from nothing. The draw delivers 82% in 8 s; 0.4.0 takes 0.7 s.
A bound on the air added nothing, and with it `AnEditThatMisplacesMostStations…` named the wrong two thirds.

**One station stopped a hundred.** So I looked at every draw that delivered under 45%. In 11005746, as with 0.4.0, four counters under one id gave a path a vote so vague that its weight vanished beside another's.
The mean of "the others" was then 0 divided by 0, and that spread to every clock for good. Such a vote no longer agrees with anything, and the draw delivers 99%.

Most other silences are doubt. In 11005107, 11005468 and 11005978, 0.4.0 delivers 83 to 100%, all right, and this engine at most 3%. Their fixes hang on one beacon, whose creep none of their aircraft could see.

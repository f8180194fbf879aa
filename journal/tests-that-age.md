# Letting the test of a site age

**The problem.** Fifteen of the 115 known odd networks still missed. I logged each fit's story, and each wrong report's fix with what the true fault was thought to do to it. There were six kinds:

| kind | draws | remedy |
|---|---|---|
| One frame in 16 gave a quiet sky a burst of replies every 10 s or more. A site creeps 100 m meanwhile. | 11000234, 11000506, 11000642, 12001023 | A network of up to 24 stations samples every frame, and the share halves as the stations double. |
| A creep that the replies did not speak for was no threat, and one at 0.3% was within the 1% allowed. So was the true rival of an adopted echo. | the same, 12000077, 12000241 | Every site always has a creep among its threats. Onsets and rivals get an untested site's 0.02%. |
| After a change the fit dropped its evidence and forgot that anything had happened. It fitted a site that was still moving with two standing faults, such as a station 1,270 m off, and was sure. | 11000406, 11000642, 10000104 | Every site that could explain the change is suspect for a day. The biases get a rate for 3 minutes. |
| The fault had misled the weather, and so the height that the fix was given. | 11000119, 10000104 | A threat has an effect on the map of heights. My form of it, with the weather among the gate's unknowns, is at 67f708c7. |
| Among five stations the solver left out a sound one, and the echo then fitted. | 12000542 | The gate weighs each glitch again with all stations in. |
| A reflector was wider than the sectors that it had been found in, or passed for a move. | 12000766, 12000542 | Its station may have it in any direction, until a fix's own residuals say no. |

## What each step gained

The steps of the first row were not measured apart.

| | of 13 known draws miss | of 140 others miss (mid-run, under 14 stations, from 13000001) | their wrong reports | delivered |
|---|---|---|---|---|
| Before (3c7bc8f2) | 13 | 6 | 101 | 92.4% |
| All but the third kind | 3 | 2 | 31 | 92.0% |
| Suspects, for 10 minutes | 1 | | | |
| For a day, with rates and weights by age | 0 | | | |

On 60 ordinary draws from 13100001 the second of those steps delivered 91.9%, for 90.3%: more replies test sites sooner. It took 449 s of processor time for 261, simulation included.
A minute of `peak` (seed 7701) delivered 99.90% for 99.92%, and 99.13% of Mode A/C for 99.35%. With all of this entry and the other engine changes of the time, it takes 31 and 36 s of processor time, for 21 and 24, on a busy machine.

`FewStations.ALoneBeaconThatCreepsAway…` separates the last steps:

| | wrong fixes | right fixes, of all replies |
|---|---|---|
| Suspects | 9.7% | 31% |
| And shared errors counted by band of age. A hundred old replies had made each new one seem three times as noisy. | 5.5% | 36% |
| Or rates | 4.3% | 39% |
| Both (chosen) | 3.3% | 45% |
| Both, and 4.5 times the prior of a creep | 3.0% | 35% |
| Both, and up to 20 times the odds of a beacon's creep, in the gate alone (also chosen) | 0 | 41% |

A higher prior also makes the fit drop its evidence sooner, which is why it costs more. The last row was picked among seven variants on these four maps. On the first twenty it gives 0.65% wrong fixes for 1.8%, and 28% right ones for 30%.
Maps 10, 13, 14 and 15 still had 1 to 6%.

## A creep that passes for a standing fault

Of 120 maps, 26 had wrong fixes, up to 38% of them. A creep first shows as some 20 m at one station. That was adopted as an echo or a shift, and took up the evidence.
Onsets were weighed only beside adopted faults, so the creep fell from 6% to 0.03% just as it grew. A creep is now a rival of each too.

That cost more silence than the test allows, and the traces showed why there was so much. After a change the fit lost the weather with its replies, and the weather then took up hundreds of metres.
Once the beacon had been found, every station stayed under suspicion for 3 minutes.

| maps 1 to 40; each row has those above it | wrong fixes | right fixes, of all replies |
|---|---|---|
| Before | 1.43% | 24.5% |
| Creeps as rivals | 0.27% | 21.6% |
| A fault that explains a change clears the other stations. Log odds of -8 for a hidden creep, where they were -9. | 0.05% | 25.2% |
| The weather is remembered | 0.05% | 34.5% |
| A move keeps the replies of its whole span, and not a third | 0.03% | 47.9% |

Without the clearing, keeping two thirds of the span gave 28% for 42%. On maps 41 to 120, which were not tuned on, the last row gave 0.06% wrong for 2.97%, and 46% right for 23%.
What was left were single fixes of 150 to 160 m, on six maps of the 120. Log odds of -7 left that on one, map 71. With the beacon at rest, they take this grid from 99% of fixes to 92%, and cost nothing on 60 odd networks of under 25 stations.

**What failed.** Log odds of -7 alone left 1.06%. Putting a site under suspicion as soon as its creep reached 0.7% left 1.30%, and spoilt two maps that had been right. Letting any fault clear the suspects let an echo clear its own station's true move in 10000104, so only a beacon's move does. The variants are at commit bb851721.

Two known draws then missed, each for an older flaw:

- **10000104.** A station's move led at 20 to 1 when its replies were dropped. But it became only as suspect as fifteen other faults, and stayed at 7% for half an hour. The leaders are now ten times as suspect again, which left 0 wrong reports for 5.
  Those reports were 117 m aside and 100 m low, and the gate judged each part against 150 m. It now judges a height in three dimensions. That did not mend this draw, and at first took `ordinary-day` from 94 to 82% with a height. Counting only the risk beyond the place's own gives 93%.
- **9310968.** Two of six stations are swapped, and the search piled up eleven faults. It found the truth only when a chance change dropped the replies. A story with a fault for each station now also starts from nothing, which gave 35% delivered for 0%. That is still by luck: two later commits gave 0 and 16%.

**New maps showed that it was not over.** Seven of maps 121 to 300 had wrong fixes, up to 34% of them and one 632 m off. So had 13042763 with `--mode-ac-share 0.85 --seconds 90`, whose beacon moves faster.

| map | cause | now |
|---|---|---|
| 270 | The biases lost their rate after 3 minutes, while the beacon still moved. | The rates stay while they differ by 0.5 m/s. |
| 246 | A station's move led narrowly, so only its replies went. The rest then refuted the beacon's. | Every onset within 150 to 1 drops its stations' replies. |
| 115 | Suspicion made "its height is in feet" 500 times likelier, and that was adopted. | That size is never suspect, and has no onset. |
| 266, 13042763 | The beacon went just where the aircraft could not see. Few do, and the odds were low for that reason. | Creeps from 8 s get the higher odds, and from farther below. |
| 71, 240 | It began between two spans. Both found half of the way. | Its spread grows with its mean. |
| 216, 510 | The way that it had gone was dropped with the replies. | Log odds of -5.2 while it may be moving. |

The last three were tuned on maps 1 to 600, and cost silence in a sound network too: with the beacon at rest this grid passes 75% of fixes.
Log odds of -6 for every creep passed 65%, cost 60 small odd networks 0.7 point, and failed a test for silence. Scaling every creep's mean by 1.3, or its spread by 2, left map 240 wrong. The variants are at commit 3acb2ab0.

**The gate bounds a risk, and cannot make it zero.** On maps 601 to 900, four fixes that pass are over 150 m off, which is 0.01%: one of 208 m on map 758, and three of about 160 m on map 781. Before this work it was 2.5% on the first 120.
With a lane fed from the same 300 grids, 5 of 4,007 reports are 158 to 235 m off, on maps 714, 781 and 833, and never three in a row. Those maps give only 5 to 27 reports, so each is over the target of 0.5%.
There the fit put the creep at 3 to 45 m, within its error, as it does for a beacon at rest.

**So safety was bought with silence.** Such a creep cannot be found, only allowed for.

| log odds of a creep; while it may be moving | wrong reports, and fixes, on those 300 maps | fixes that pass with the beacon at rest | 40 odd networks of under 25 stations deliver |
|---|---|---|---|
| -7; -5.2 | 5, 4 | 75% | 92.2% |
| -5; -4.5 (chosen) | 0, 0 | 58% | 90.6% |
| -4; -4, with less added spread | 0, 0 | 56% | 90.2% |

Maps 901 to 1,200, which nothing was tuned on, then gave no wrong fix, and no wrong report among 3,676. The known draws fell from 76.3 to 73.7%. Three limits on silence were lowered for it: `ALoneBeaconThatCreepsAway…` from 40 to 33%, `OneAircraftsEchoesStop…` from 50 to 35%, and 9310678 from 95 to 90%.
A beacon under one to five replies now counts as one that may be moving. That mended 11004900, which delivers 1% for 20%, and cost 50 draws with under six low aircraft 0.2 point.

## A reflector that passes for a path's echo

In 11006153 an echo of 237 m began over part of one station's horizon. The fit dropped the older replies and adopted an echo of that size on its beacon's path, which corrects every direction.
Then 20 reports were up to 461 m off. A new reflector had been allowed for only where it passed for a move. Now it is for any fault of a station that has changed, and for as long as that is the chief suspect.
Three reports of 157 to 176 m are left, all in the echo's first 4 s. It costs 30 small draws with a new echo or cable step 0.3 point.

## Two regions

In 11002062 two stations were swapped, 269 km apart. The region where one really stood found its fault, but only a station's own region corrects it, and that had none of its replies.
The gate took the fault as corrected. Any fault of a station on the rim is now a threat of its full size. Leaving out a station with a delay of over 1 km changed nothing, for the same reason.

## Loose ties

11002599 has no fault. Its wrong fixes each span three groups of stations that only aircraft tie. It passed at 3c7bc8f2 with 84% delivered, and denser sampling lets more such ties form: 97%.
The fit holds a tie to 8 m and does not test it. The gate now allows that any one is 30 m off, which left 2 wrong reports for 5 and cost `ordinary-day` 0.05 point. The draw's ellipses still hold only 84%.
Counting one aircraft's crossings as sharing their error left 4 to 8, and cost 0.17 point (7eaf2413).

## Faint echoes

In 13001062, 11001469 and 11001510 no site was at fault where the reports were wrong. They were of far aircraft, whose fixes move 4 to 8 m for each metre at a station, with a deviation of 30 to 50 m.
I take the cause to be ordinary reflectors of 5 to 18 m, which the fit cannot see from there; I did not check that against the simulator's. Their prior was one sector in 1,000, where the map of echoes assumes one in 50.

| on 13001062 | wrong reports | delivered |
|---|---|---|
| Before | 26 | 91% |
| A risk of 0.3% for 1% | 9 | 88% |
| A limit of 42 m on the lasting error (504f9c0b) | 4 | 84% |
| Of 36 m | 0 | 78% |

Neither limit is near 11001469's lasting error of 20 m. Fifteen times the chance of the smallest echo mended all three, and was chosen. 11001510 was near the limit, and misses again since other changes.

## A step in dense traffic

No one reply was surprising after a step of 90 ns, so the next fit came in its own time, with three new replies a second. A CUSUM of each station's residuals now asks for its replies and then for a fit.
A fading sum raised the fits in a minute of `peak` from 50 to 64, and the CUSUM to 52. Among five stations it sampled one aircraft's errors again and again, so regions of under 12 have none.
The fit also needed a prior for a delay of tens of nanoseconds, and to go again at once when an onset is likelier than not.

I had measured only `peak`. With 30 to 60 stations hearing each reply, faint echoes made some station lean all the time: 22 s of 150 such stations took 81 s of processor time for about 25, and the 3-D p95 rose from 28 to 34 m.
Hurried fits are now rationed, which gives 36 s and 29 m. A region that has spent its ration on such echoes follows a real step only at its next usual fit.

## What failed

- **Keeping a parked aircraft's older replies,** one for each band of age or just the first, to show a change. Its echoes then counted twice and were mapped. The creep among the threats covers 12000077 without them.
- **Suspicion for 10 minutes.** In 10000104 the right story was adopted, and dropped again when its prior lapsed.

**Wrong guess.** That the weather took up 10000104's move because its prior was too wide. The offset that it found was an ordinary one. The gate just did not know that it hung on the site.

[The sets that were drawn, and what is left](bugs/odd-networks.md).

# A gate on the risk of each fix

**Problem.** 0.4.0 missed the target in 37 of 1,000 odd networks from seed 9310001, and in 47 of 1,000 from 10000001, which have faults that begin in mid-run.
A station was in or out, so what calibration doubted never reached a report. The fit now lists each fault that is not ruled out. This entry is about what a fix does with that list.

## The design

The risks of all faults are summed, as in ARAIM. Their odds are posterior ones, as in Chan, Joerger, Khanafseh and Pervan's
[Bayesian estimator](https://www.cambridge.org/core/journals/journal-of-navigation/article/bayesian-faulttolerant-position-estimator-and-integrity-risk-bound-for-gnss-navigation/4ACEA19C5DD65728D9DA9124621E5B11).

| choice | why, and what else was weighed |
|---|---|
| Gate each fix, not each report | Tracks and heights would take in the wrong fixes first. A prototype that gated afterwards left 6 failures in 1,000, for 4. |
| A fix in doubt is followed, as a coarse one | Dropping it would end the track, and with it the sightings that keep the aircraft's Mode A/C replies from becoming a target. That was reasoned, and not measured. |
| Each fault is weighed again by the fix's residuals | A fix with stations to spare rules most out by itself. The same step finds a fault that began after the last fit. |
| No protection level that leaves out each station | It forgets what thousands of replies have shown. The prototype lost 8 to 14 points by it. |

## What each step gained

The first 150 draws from 10000001, and the 91 known failures. The fit was still changing, so compare within a group of rows.

| | misses of 150 | delivered | with a height | misses of 91 |
|---|---|---|---|---|
| 0.4.0 | 10 | 94.3% | 50% | 81 |
| The gate with no fit, so glitches only; limits of 50 and 55 m | 8 | 93.0% | 45% | |
| | | | | |
| The fit, no gate | | | | 28 |
| The fit and the gate: 5%, and 0.1% if untested; limits of 65 and 72 m | 3 | 93.7% | 50% | 16 |
| Limits of 50 and 55 m | 2 | 92.4% | 44% | 12 of those 16 |
| 1% for lasting faults, and 0.3 of the height's error as lasting | 1 | 92.4% | 44% | 10 of those 16, with 1% alone |

- **Untested sites.** At 0.1%, 10 of 100 places were still wrong under a lone misplaced beacon, since one size of one fault has a prior of only 0.2%. At 0.02% none is, and at 0.03% some are. 0.01% failed a test of five stations for silence.
- **A height from the same timing tested nothing.** In draw 9310758 a Mode A/C track with no altitude settled 2 km too high and 385 m aside. Each fix was solved at that height, so the beacon's true fault seemed refuted. Wrong reports went from 228 to 0, in a step that also had the next change.
- **One likely fault diluted the rest,** because I normalised all odds together, as if faults excluded each other. Now one lowers the others only by explaining the residuals. With the last two items, that cost 0.55 point on 73 draws.
- **Glitches in Mode A/C** cost 0.46 point of its delivery in `corridor-half`. Its tracker already weighs each reception against the track, so the test is for Mode S only.

## Strictness on `ordinary-day`

The prototype lost 23 points there, and I expected untested cells to be the cause. With the first fit, delivery was 89% with the gate and 89% without it: 7,541 slots were `uncertain`, and 78 `site_in_doubt`.
A station with a clock and no stored path yet had a variance of (100 km)², while the solver weighed it as 10 m. With one beacon a second that was 30% of the first fixes, and 5% after 20 s. Once the fit held such a station to the clocks' own tie,
seed 7001 gave 98.6%, against 0.4.0's 99.0%. The prototype may have had the same flaw; I did not run it.

## The first minute of `ordinary-day`

Seed 7101 delivers 94.5% in 60 s, where 0.4.0 gave 97.2%, and 1.5 points were allowed. It was a slow start. The same seed for 150 s gives 97.6% for 98.7%.

| missed intervals | 10 to 25 s | 25 to 60 s | 60 to 150 s |
|---|---|---|---|
| 0.4.0 | 1,188 | 531 | 706 |
| now | 2,435 | 809 | 847 |

No one site is the cause. Of 15,461 fixes in doubt, 99% were so for an untested site. They named the survey of 216 of the 220 stations and of 42 of the 45 beacons, and no site had over 3% of them.
Mode S slots without a report rose in `site_in_doubt` (0 to 470), `uncertain` (880 to 1,148), `other_island` (823 to 1,020) and `ambiguous` (6 to 178).

| undone by itself | points gained | why it stays |
|---|---|---|
| The fit's covariance in the lasting error | 0.8 | It is how an error that stations share reaches a report. |
| The stricter risk for untested sites | 0.7; Mode A/C 3.8 | A lone misplaced beacon would be followed again. |
| The limit of 50 m, for 65 m | 0.45 | It mended 4 of 16 odd networks. |
| [Other islands' errors in a tie](traffic-ties.md#three-islands-or-more) | 0.25; 0.8 on seed 7102 | It ended ties that were microseconds off. |
| The doubt that a slow target is on the ground | 0.06 | It makes nearly all the `ambiguous`, but most of those would be `uncertain`. |

The first three together gain 1.7, so about 0.8 is not traced.

Paths also move as cells first join. That made some 25 sound sites of each region suspect for a day. Now only a tested station's change does, which gains 0.3 point.

**A wrong lead.** From 12 to 18 s, the fit's deviation between the stations of one fix reaches 37 m in a twentieth of fixes, from 19 m just before. My reading is that cells join into long chains then, and the fit adds up each path's filter variance along them.
The clocks' own variance has that noise already, and it errs high: the median fix has a chi-square of 0.1 to 0.3 for each spare station. A tenth of the paths' variance in `add_paths` gained 0.8 point at the same p95.
That is a tuned factor, which would also make sound paths look faulty, and it was run on no faulty network. The sound form would count a path's noise only around loops.

**The cause was too few replies.** I had looked for a rule to relax, but all the strictness for untested sites together costs only 0.85 point. Islands are tied and sites are tested by sampled frames, and 220 stations sampled one in 16.

| frames sampled | `ordinary-day` 7101 | processor time of `peak`, three runs on a busy machine |
|---|---|---|
| One in 16 | 94.3% | 6.7, 7.1 and 8.2 s |
| One in 8 | 95.5% | 7.5, 8.0 and 9.1 s |
| One in 8, and 0.4 of the paths' variance | 95.6% | |
| One in 4, as where stations have no beacons (chosen) | 96.5% | 8.2, 9.4 and 10.3 s |

So there is one rule for all networks, and those of over 800 stations are as before. The first 36 odd networks of over 24 stations from 14020001 deliver 91.8% in 60 s, for 89.4%.

One of them, 14020002, then had a 3-D p95 of 154 m. A low aircraft's height was about 140 m off either way, and its deviation had fallen just under the limit of 55 m. That limit is now the horizontal one, 50 m, which gives 125 m.
It takes `ordinary-day` from 95.8 to 93.6% with a height. 48 m gave 65 m, and 92.0%.

## The ellipse

The lasting error was a share of each fix's variance, so it had the shape of the noise. It is now each error projected through the gain. The height's error counts as lasting, which halves the reports beside a line of stations.

Clocks' variances err high on purpose, so I tried counting less of them:

| share counted | pooled | low skies | draws under 85% |
|---|---|---|---|
| **1** | 97.5% | 98.5% | 1 of 150 |
| 0.85 | 97.1% | 98.2% | 6 of 300 others |
| 0.5 | 95.1% | under 98% | 5 of 150 |

No one factor meets both ends, and too wide is the safe one. The narrow draws have errors of 10 to 30 m, from a fault too small to withhold for. Adding the mean square of each fault over 5% likely raised three of ten such draws by 4 to 7 points, and none with a moving beacon.

Once the fit sampled more frames and [the gate was mended](what-the-gate-missed.md), none of 360 new draws held under 85%, and kinds pooled to between 97.3 and 98.7%. That left room for a share of **0.7**.
On 59 small draws of 90 s from seed 13010001 it took the pooled share from 98.4 to 97.2% and delivery from 92.8 to 93.3%, with one draw under 85% either way. A fifth of the paths' variance in the fit added nothing to that.

**I judged that on odd networks alone, and it was wrong where many stations hear a reply.** A cut of `nation` with 150 stations (seed 8201, 22 s) fell from 93.2 to 89.8%, and `dense-radio` 7101 from 92.7 to 89.3%.
Clocks share beacons, so their errors do not average away over thirty stations. They now count as ten at most, which with the fit of ba6dcb19 gives 93.3 and 95.4%.
A floor of 1 m on each axis gave 93.2 and 92.1%, and would also widen the odd networks' ellipses.

## A track that coasts through doubt

In odd network 11009303 one report was 187 m off, 11 s after an echo of 219 m began on a beacon's path. **Wrong guess:** that the fit or the gate had let a wrong fix through then. That fix was sound, and 52 m off.

Five seconds earlier a fix 134 m off had passed, since a glitch at a second station hid the echo. The track took that step for speed. Nine of the next ten fixes were in doubt, so they hardly steered it,
and it flew on to 240 m off while it stated a deviation of 24 m. A gap of 3 s allows for a manoeuvre, but fixes in doubt counted as ending the gap. So the sound fix, with a deviation of 54 m, got a quarter of the weight.

A true turn does the same with no wrong fix at all. `TrackFilter.FixesInDoubtDoNotVouchForStraightFlight` flies turns of 0.2 to 2 g through up to 20 s of doubt, and then gives sound fixes of 30 to 60 m.

| | worst report of 11009303 | of those turns |
|---|---|---|
| Before | 187 m | 223 m |
| The watch for turns takes a fix in doubt as a coarse one | 187 m | 223 m |
| It ignores such fixes | 187 m | 178 m |
| And a sound fix's gap counts from the last sound one, up to 6 s (chosen) | 133 m | 154 m |
| Up to 4, 8 or 12 s | 132 to 133 m | 154 m |

A fix in doubt gets no such allowance, or it would steer the track after all. Mode A/C tracks take in every fix in full, and are unchanged.

| delivered, on new seeds | before | after |
|---|---|---|
| 200 odd networks of up to 120 s, from 15100001; none misses either way | 90.61% | 90.59% |
| 300 drags of GNSS from 900070000; 900070224 has one wrong report either way | 86.48% | 86.46% |
| `ordinary-day` 8810001 and 8810002, 90 s | 98.39 and 98.43% | 98.40 and 98.44% |
| `peak` 8810001, 60 s | 99.975% | 99.971% |

**Not covered.** The 154 m needs no doubt. It is the filter's lag when a turn of 2 g begins just as its fixes coarsen from 5 to 60 m.

## Cost

A fix weighs about 330 sizes of faults in the first 10 s at the peak, and 13 after 40 s. The gate and its look-up were over half of a 30 s run's time. [What the gate costs](gate-cost.md) has what was done about it.

## At the release

[Accuracy](../docs/accuracy.md#the-price-in-silence) sets the silence of 0206dd97 beside its limits. It is met for all aircraft together in each scenario.
It is missed by 0.1 to 0.3 point for Mode A/C in the corridors and on `nation`. I did not split that between the gate and the rules against false Mode A/C targets.

On the odd networks it is missed, at 3.8 points for 3. The loss is 13 points with five to seven stations, 10 under one to three aircraft, and 19 in the draws of over an hour, which have both few stations and few aircraft.
With 30 aircraft or more it is 1.4. That fits [the doubt of a lone beacon's creep](tests-that-age.md), but I did not undo that rule on these draws to confirm it.

Calibration was to end smaller, and grew. These count `src/engine/calibration` without tests and their helpers, and each line that defines a `constexpr` named `k…`.

| | 5c9731b | 177ff49b | without `sources/`, which is new |
|---|---|---|---|
| lines | 11,565 | 17,206 | 14,183 |
| constants | 427 | 534 | 421 |

The gate is in `src/engine/estimation`, and is not counted.

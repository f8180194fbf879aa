# Predicting coverage

The network description has positions and nothing else: no terrain, and no list of who hears which beacon.
The question was how much a map made from so little is worth. `tests/coverage/check_coverage.py` answers it by
running the engine on simulated traffic, and again without the stations and beacons that the map calls needed.
The first model passed all its unit tests and was wrong in three ways.

## Wrong guesses

| guess | what showed it | change |
|---|---|---|
| A place is blind past the solver's default gate of 60 m. | On a sparse network (seed 1), 99.8% of 490 samples "blinded" by losing a station were still reported. The tracker does not use that gate: it starts a track from a fix of 150 m. | The gate is 150 m. |
| A beacon is heard by its nearest twelve stations. | On `peak` (seed 72), places predicted at 60 to 150 m had a p95 of 5.1 m. True hearers were the 1st to 16th nearest, so the cap left stations uncalibrated that were not. | A station also hears its nearest beacon. This cured little on `peak`; see below. |
| The sea is a short mast below the lowest station. | On sparse seed 2 the map was empty, while 99.1% of samples were reported: no beacon was thought to be in sight. | Beacons, though not aircraft, get the horizon of the lowest sea on Earth. Seed 2 went to 1,565 of 1,581 samples covered. |

## Credit for tracking

Reports average several fixes, so a single fix's error overstates theirs. Share of reports within the prediction,
which should be 95% or more:

| variance left after tracking | `peak` | sparse networks |
|---|---|---|
| 0.26: 15% lasts, and eight fixes average the rest | 94.2% | 93.4%, 72.0% |
| 0.5 | 99.0% | 84.2 to 95.7% (six seeds) |
| 1: no credit (chosen) | 99.9% | 94.1 to 99.5% (six new seeds) |

The rows differ in the beacon model and seeds too, so they are a history rather than a controlled comparison. Where
stations are few, errors seem to last rather than average out, and that is where a planner needs the figure. Any
factor would have been fitted to our own simulator, and would err on the unsafe side. So the map gives the
single fix, and on a dense network three quarters of reports are within a third of it.

## Blind spots

0.1.0 gave a yes or no for each place and loss. Its check missed on four seeds of six and on `peak`, and the
suite ran a seed that passed. That check also hid how bad the map was: it tried only the losses that the map
had named. Trying every loss on 18 sparse networks (seeds 101 to 118, 391,000 cases of which 3% were
lost), the map foresaw one lost sample in twenty.

The options were tried in a short NumPy model on those runs. *Skill* is the gain in Brier score over always
naming the mean; *foreseen* is the share of lost samples with a risk of 0.1 or more.

| model | skill | foreseen |
|---|---|---|
| 0.1.0: everything in sight is heard | -0.01 | 5% |
| and a lost station can split an island of time, which it had overlooked | 0.02 | 8% |
| and told who really hears each beacon | 0.25 | 31% |
| not told, but 24 guesses at sea level, skylines and beacon paths | 0.25 | 51% |
| those, with a gate of 100 m; 80 m; 60 m, in place of 150 m | 0.35; 0.34; 0.20 | 63%; 68%; 72% |
| guesses and 80 m, and told who hears each beacon | 0.49 | 73% |

The guess of 0.1.0, that knowing the beacons' hearers was the cure, was half right: it would help as much as
guessing does, and a planner has no running cluster to ask. The larger fault was to give a verdict at all. Most
losses blind a place only because a hill hides another station, so the honest answer is a chance.

The gate of 150 m was the one at which a track *starts*; a report needs 65 m. The scan has a flat top
from 80 to 100 m, and 65 m times the root of two lies in it. The other assumptions matter little: at 80 m, the skill
stayed within 0.29 to 0.36 for 5 to 30% of beacon paths blocked, 10 or 20% of skylines, a sea range of 30 or 90 m,
and 24 or 64 guesses. So one share of 15% serves for both kinds of path. It is an assumption, and close to
the simulator's own; no real terrain has been tried.

`peak` had another fault. All 44 samples that it still called blind were reported, because the eight nearest
stations stood in a line along the coast. Fading makes further ones hear in turn, and the reports used up to the
36th nearest. The map now spreads the hearers beyond four over the next twenty.

On seeds that were not used for any of this, the skill is 0.21 to 0.53; [the manual](../docs/coverage.md#against-the-simulator)
has the figures. The continent takes 5 s where it took 0.6 s.

The check now judges six networks together, because a chance cannot be tested on one. It requires the share
lost in each band of risk to match, half of the losses to be foreseen, and a skill of 0.1. 0.1.0 would fail the
last two. One group of five misses the limit on error, which was left as it is: over all 30 networks 95.8% are
within the prediction. On four of that group's networks the engine's own ellipses hold only 75 to 87%, so
the cause is a lasting error that neither knows of. An echo on a beacon's path is suspected, and was not traced.

## When aircraft began to tie islands

The engine learned to tie islands of time by the replies that both hear, and the check then failed: of the places
given a risk of a half or more, 23% were lost. The map now joins a part to one of four stations or more.

| parts that aircraft tie | seeds 101 to 148: skill; foreseen | seeds 1 to 24: skill; foreseen | there, lost at a risk of 0.5 or more |
|---|---|---|---|
| none, as before | 0.15; 72% | 0.06; 73% | 45% |
| two stations, to five | 0.12; 60% | | |
| two, to four | 0.24; 58% | 0.05; 35% | 46% |
| three, to four (chosen) | | 0.21; 61% | 61% |

Three is not fitted. The networks that the third row missed had a pair of stations that the engine never used,
because it puts an island on UTC only with three clocks. Lowering the assumed sea by 30 m gained 0.04, and was
not taken: it is the simulator's terrain and nothing else.

Losses now blind a third as many places, so single networks weigh more. On seed 2 the map gives one beacon a risk of 0.85
nearly everywhere, because two paths of 130 km are likely below the horizon. They are not, and that alone takes the
skill of the first six networks to -0.24. Groups of six range from there to 0.40, so the check now takes 24, with the same
limits. The old model still fails it.

With 24 networks, only 95.0% and 94.3% of reports were within the predicted error. The timing error of 25 ns had left out the lasting
error of a beacon's path, which the engine takes as 15 ns and cannot learn without spare stations. It is now 28 ns.

## When the engine began to withhold more

The check failed with 49% of the losses foreseen, soon after the gate began to allow for a creeping beacon. That was the suspect, but it is
the smaller cause. Of 16,000 slots withheld in a quarter of the runs of seeds 20101 to 20124, 22% were for a beacon's place in doubt and 41% were
`uncertain`, most of them past the limit of 37.5 m on lasting error. The map had no such limit, and let a track average a fix of 77 m down.

It now has the engine's limit. What lasts is the height's error, and the 10 ns of a clock and 15 ns of a beacon's path that the model already had. Nothing was fitted,
and nothing else was tried.

| model | seeds 1 to 24: skill; foreseen | seeds 20101 to 20124 |
|---|---|---|
| a limit on the whole error only | 0.19; 49% | 0.26; 50% |
| and on its lasting part (chosen) | 0.27; 61% | 0.37; 64% |

The gate on risk is still left out, since its odds follow the traffic. In the lowest band, 1.7% are lost where 0.2% are predicted.

## The grid

Each band of latitude is cut into its own whole number of columns from -180 to 180, so cells stay square up to the
poles and none crosses longitude 180. Every cell tests every station's distance: that is about a tenth of the time for 2,200
stations, which does not justify a spatial index.

## Speed

Of all the user's commands, this took longest: 5.4 s for `peak` and 6.9 s for `continent`, on one thread. The command now spreads the cells over the cores, with the same output. A node's console keeps to one thread.

Reusing the result of landscapes that leave the same stations in sight, on one island whatever is lost, saved 15% of the CPU at the peak and nothing on the continent. It was not kept (`dc5c4bd4`).

## A terrain's scale

`field6/terrain_scale_in_geotiff_tags_ignored`: with a vertical datum, GDAL writes the scale and offset only as the grid's third axis. They are now read from there too.

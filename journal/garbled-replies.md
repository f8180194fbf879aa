# Garbled replies

**Problem.** In a crowded corridor an aircraft may give its lane one clean plot in ten seconds, and a
track needed three. Most missed intervals were of aircraft with no track, and
[no threshold closed the gap](mode-ac-association.md).

**Choice.** Keep the lanes' leftovers for 8 s, and trace a new aircraft back through them from one plot
(89c5be2, d4bba46, c067f4e). [The manual](../docs/mode-ac.md#garbled-replies) describes it. The trials behind the first
constants of `belief.cc`, `tracing.cc` and `evidence.cc` were not recorded. Those that I tried again are below.

## Result

Seeds 1301 to 1310, 60 s each; worst seed, then the mean. The share is of Mode A/C aircraft in
`corridor-half`, and of the corridor in `corridor-all`, as are the errors. The builds also differ in
calibration and in [track standing](track-standing.md).

| build | scenario | share % | for four stations % | p95 m | id changes | of no aircraft | second targets |
|---|---|---|---|---|---|---|---|
| 0.1.0 | half | 89.5, 93.1 | 84.0, 88.3 | 18.2, 14.1 | 46 | 0 | 0 |
| first pool (980d23e) | half | 95.0, 97.1 | 91.0, 94.9 | 12.2, 9.6 | 21 | 0 | 0 |
| ccf2042 | half | 96.7, 98.7 | 95.3, 97.7 | 9.7, 8.1 | 9 | 0 | 0 |
| 0.1.0 | all | 63.1, 74.5 | 53.6, 62.8 | 32.6, 22.2 | 86 | 2 | 2 |
| first pool | all | 80.8, 92.5 | 75.7, 87.3 | 21.0, 14.0 | 100 | 1 | 0 |
| ccf2042 | all | 82.4, 93.3 | 79.3, 89.6 | 13.5, 10.3 | 16 | 1 | 0 |

Seed 1308 shaped the last change, so I ran ccf2042 once on seeds 1401 to 1410:

| scenario | share % | for four stations % | p95 m | id changes | false reports |
|---|---|---|---|---|---|
| half | 98.0, 98.9 | 96.5, 98.1 | 10.9, 8.1 | 5 | 0 |
| all | 87.6, 94.4 | 83.4, 91.1 | 14.5, 10.2 | 20 | 0 |

The targets (98.5% and 97% on the worst seed) are missed.

## What gained

Mean share over five maps that I tuned on, three of them bad ones (`corridor-all` 311, 4 and 5;
`corridor-half` 312 and 5). Each row compares runs of one build. Any change moves one map by up to a
point or so, since each claim alters the pool for the next.

| change | share % |
|---|---|
| scout from 120 leftovers a second, not 330 | 88.2 to 90.7 |
| listen to 24 of the nearest 32 stations, not 16 of 24 | 90.7 to 93.5 |
| listen to all the nearest 32 | 93.7 to 95.0 |
| the blind search asks 22 partners, not 14 | 93.7 to 94.2 |
| a pass may count for 3 more with each station beyond six | 94.9 to 95.7 |

The stations mattered most. Skipping those that had been in under 3% of a track's plots took seed 311
from 88.8% to 82.9%.

The last row mends a cap of 15 for a pass, against a wear of 14 in a radar's turn of 5.6 s: an aircraft
with one excellent pass in each turn never convinced. Probation for tracks born in the pool came
afterwards, and the gain no longer shows (93.4% either way).

## What safety cost

| change | effect |
|---|---|
| probation and the other changes of 5280f56 | 95.1% to 93.4%; reports over 150 m off fell from 27 to 6 |
| report from odds of 3,000, not 200, and take clutter as 1.4 times as thick | on ten maps, 96.0% to 95.5%; false reports fell from 2 to 0 |
| chance gives a pass 6, not 3 (ccf2042) | `corridor-all`, 93.5% to 93.3%; seed 1308 lost its second target |

## What did not gain

| trial | effect on the share |
|---|---|
| follow a failed seed forwards as a candidate (7f5e4d2, removed in 4444573) | none on three seeds |
| six times the income for scouting | +0.4 |
| a pool of 13 s | 0 to +0.1 |
| trace one earlier pass, not two | +0.1 |
| trace while the place is known to 250 m, not 120 | -0.2 |
| evidence wears by 1.5 a second, not 2.5 | -0.4, and more id changes |
| a candidate convinces at 22, not 28 | under +0.1 |
| a pass's later replies count to the power 0.8, not 0.4 | -0.4 |
| steer only by findings with odds over 500, or by all over 5 | -0.9, and 0 |
| lanes hand over every reception, grouped or not | -1.7, at up to four times the CPU |
| suppose nearer stations likelier to hear | 0 |
| drop the weaker of two candidates in one place | 0; such pairs are rare |

## Cost

Scouting first had a fixed income of a tenth of a core, which the continent spent in full. It now has
a hundredth, and a reward for each likely aircraft, with the same shares.

At `peak-corridor`, 170 targets looked at every tick, though 40 were in the corridor: one busy station
was enough to mark a track. Asking for three, leaving well-fed tracks to the lanes, and sparing known
aircraft took the searches from 616,000 a minute to 278,000. Dropping the candidates that shadow Mode S
aircraft saved a seventh, but cost the second generator 0.7 points of Mode S, and was rejected.

The lower threshold still costs CPU. The pool took 0.15 s a minute at `peak` seed 1 and now takes 1.2 s,
for no gain there. At `peak-corridor` it went from 1.2 s to 2.2 s, and Mode A/C from 97.7% to 99.1%.
A threshold of 180 saved 40% of the searches at `peak`, and cost corridors 0.4 to 1.4 points.

On a hard map (`peak-corridor` seed 22001) the pool is over half of a replay's CPU, all of it serial. The blind search
led the profile, so I guessed that rewards for aircraft that never become targets kept it going. They do not:

| scouting earns | that map, CPU s for 100 s | `corridor-all`, six seeds of 80 s: CPU s | its Mode A/C share, mean and worst |
|---|---|---|---|
| 3M steps for each likely aircraft (kept) | 8.9 | 12.9 | 98.46%, 97.89% |
| 8M for each candidate that gets an id | 9.5 | 11.9 | 98.44%, 97.98% |
| 3M for each of those | 8.3 | 11.9 | 97.88%, 96.66% |
| nothing | 7.3 | 8.4 | 93.36%, 89.05% |

These are single runs on a busy machine, and none of the trials was committed. Most of the cost is the known tracks'
looking. I kept it: a twentieth of a core buys six points of share in a corridor, and costs only replay's speed.

## The second generator

Mode A/C share on seeds 1, 2 and 3, 40 s each, by its own scorer. The changes above gained nothing
here, and the builds' stricter standing is in these figures too.

| scenario | first pool | ccf2042 | second targets |
|---|---|---|---|
| `corridor_quarter` | 100, 99.5, 99.2 | 100, 99.4, 100 | 0 and 0 |
| `corridor_half` | 98.4, 99.4, 97.0 | 97.4, 98.9, 94.4 | 1 and 0 |
| `corridor_all` | 100, 99.9, 99.8 | 100, 99.9, 99.8 | 0 and 0 |
| `corridor_one_pulse` | 97.7, 98.9, 93.8 | 97.6, 98.5, 92.7 | 1 and 1 |
| `corridor_narrow` | 98.0, 95.3, 98.8 | 98.0, 98.3, 99.4 | 1 and 0 |

## What is left

Of 655 missed Mode A/C intervals in `corridor-all` seed 311, at 88b2323:

| the aircraft | intervals |
|---|---|
| was a candidate that had yet to convince, or had been one | 298 |
| had an id, but its first report was withheld | 159 |
| had not been found | 101 |
| had been reported before, or other causes | 97 |

So it is still the start of a track that costs. Misses fall from 154 in the first five scored seconds to
about 38 from second 40 on.
Untried: signal strength, which would tell neighbours on one bearing apart, and learning
each radar's turn, so that a track looks only when a beam is due.

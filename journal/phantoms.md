# Telling phantoms from aircraft

**Problem.** With [one model](one-model.md) there were 34 second targets in ten million reports, against an aim of one.
None of the latest had been traced.

## Tracing

A temporary log of every update, comparison and report was laid beside the truth, in metres from the aircraft that was
blamed. `bench/scenarios/formations.toml` gave about five second targets a run at a quarter of an ordinary day's cost, and I
fitted on it and on cut-down corridors. The second world judged the test for phantoms. It was the only source for the
kinds that concern rumours, so for those it is no judge.

I expected tracks that swap members at a tile's border. Those were a few. **Nearly all were the first report of a young
track beside established ones, and usually its last.**

| kind | example | change |
|---|---|---|
| Receptions of two neighbours, mixed, agree at a place between them on two passes. | `corridor-all` 91004 | Substance, below. |
| An aircraft's spare receptions agree at a place 190 m from it. | `transponder-faults` 91004 | The same. |
| Stray plots of a formation, up to 37 s apart, lie on a line because the formation flies one. | most of `formations` | The same. |
| Two replies merge at every station, and make a steady track with the sum of the codes. | `formations` 4 and 9 | It is withheld, by its codes and place. |
| Two tracks each take one mode's replies of one aircraft. | `formations` 3 | A track with no squawk needs more. |
| A track falls silent, a new one is shown, and they merge under the old id. | `formations` 9 | The new id stays. |
| A track hops onto an aircraft that the next tile reports. Neither tile has both, so both ids lived on. | `formations` 25 and 30 | The publisher compares each report near a border with the other tiles' targets. |
| A Mode S aircraft is heard and not placed, and its Mode A/C replies are shown meanwhile. | second world, `corridor_half` 2, 3 and 91001 | Four causes: rumours from one station reached no tile; a code in doubt counted for nothing; the odds fell with the track's age, though the aircraft was known to be still unplaced; hyperbolas over 10 s old were dropped. |
| A Mode S aircraft switches off, and its wingman's replies, 30 m away, fill its slots. | `formations` 4 | A track whose codes contradict it fills none. |

**Both scorers were at fault too.** `wam score` charged 200 m for a change of aircraft, so a report 9 m from an aircraft with no
target was laid on a neighbour 90 m away (`formations` 23). It now counts an id change there, and only if the free aircraft fits
best and within 60 m. The second world's scorer kept a target on its first aircraft while that was within 150 m of the best:
21 reports of `corridor_half` 4, each about 4 m from an aircraft of its own. It now weighs the whole track, and the squawk.

## Substance

The track score cannot tell a phantom. It caps the past at 7, so one pass of gain 2 confirms, and phantoms' passes
gained 5 to 11 like those of a formation's members. But a phantom seldom has a second such pass. I replayed rules for the
first report on 172,000 drafts of 8,300 tracks from 32 runs:

| rule | tracks with a second target | reports lost in `corridor-all`, cut down | in `formations` |
|---|---|---|---|
| none | 44 | | |
| up to 2 sure passes, by crowding | 13 | 0.7% | 1.2% |
| up to 3 | 6 | 1.8% | 2.6% |
| up to 5 | 3 | 4.8% | 6.2% |
| **passes weighted by the track's precision, less the time waited** | 5 | 0.4% | 2.0 to 2.4% |

A random search gave the gain of the pass almost no weight, and the precision much. The constants were then rounded and eased
by hand, on whole runs:

| trial | result |
|---|---|
| An unproved track is withheld from odds of -4 of being another, not -2. | 1 to 3.5 points in `formations`, and no fewer second targets. Kept at -3. |
| A difference in velocity does not clear an unproved track. | Two second targets fewer in six runs, for up to 0.2 point. Kept. |
| A track with no squawk needs 7, not 4.5. | One fewer in one run and one more in another, for up to 0.8 point. Kept, since three of five late cases had no squawk. |
| A track loses its substance when its error passes 50 m. | No fewer, for up to 0.5 point. Dropped. |
| A lost target may have turned at 12 m/s² when its id is given back. | 91 id changes for 92. Dropped. |
| An equal discrete squawk outweighs the place only if the Mode S aircraft is faint. | Circuits and formations on one code are no longer withheld for a Mode S mate 1 km away. Kept. |

None of the dropped trials was committed.

## Id changes

Of 146 in ten runs of `formations`, 105 were a new track with a new id and 28 a track that had moved to another aircraft. In those
of the first kind that I traced, the old track had mostly moved too: after a gap of 3 s or more it took a neighbour's reply
as a hard turn, and stayed there. The publisher cannot mend that, since the old id is still in use. Substance removed the
changes that phantoms made, from 255 to 146 there and from 49 to 36 in six corridors.

## The price

Mode A/C delivered, as the mean of seeds 91001, 91004, 91005 and 91010, by 1f9e5a2 without and with the changes to the engine:

| scenario | delivered % | the most lost on one seed | id changes an hour |
|---|---|---|---|
| `peak` | 99.85, 99.84 | 0.02 | 0, 0 |
| `corridor-half` | 99.68, 99.61 | 0.15 | 0.36, 0.12 |
| `corridor-all` | 99.77, 99.72 | 0.12 | 0.50, 0.47 |
| `ordinary-day` | 93.64, 93.43 | 0.76 | 1.04, 0.68 |

Neither build had a false report in those 16 runs, so the work on garbling and on the scorer had already removed those seeds' cases.

It was 1.3 points on the ordinary day at first, and I blamed substance. Exempting proved tracks from it gave back 0.02. The cause was
the stricter test of rumours: at a start thousands of Mode S aircraft are unplaced for a second, and a distant tile never learns that
they have been placed. Rumours now fade when they are not renewed (132ae5e). The second world's `corridor_narrow` 5 still delivers
96.9%, where it had 98.9% before this work and that on radar pulses. I did not part the two.

## The kinds that a campaign found

A campaign on 3a84774 and 1f9e5a2 had 8 false reports in 50.9 million, or 1.6 in ten million. Those and later cases had these causes:

| runs | cause | change |
|---|---|---|
| `dense-900` 300070, `corridor-all` 300094 | After a gap an old track took a reply far off as a hard turn, and was reported on another aircraft. | A leap of 250 m undoes substance (7a3a1ce). |
| `ordinary-day` 300202, `formations` 25, `dense-900` 200070 | A track began 1.5 to 2.5 km from its aircraft. In 300202 the squawk read as an altitude 6.6 km too low. | A plot that nobody near fits is offered to aircraft within 5 km. A new track counts a crowd within 4 km, by its vagueness (9c977bb). |
| `formations` 29, `dense-900` 300168 | The aircraft had gone, and its track took a garbled reply at the right place. | A reply with neither of the track's codes needs a higher score (9c977bb). |
| `ordinary-day` 300006 | A Mode S aircraft fell silent, and a wingman's altitude reply filled its slot. | The wingman's squawk gives it away beforehand (9c977bb). |
| `formations` 23, `ordinary-day` 410008 | A track hopped to the next aircraft of a formation, and back. | The leap shrinks with the room (9c977bb). Garbling on a quiet channel counts as a crowd (25c6752). |
| second world, `corridor_half` 3 and 91001 | A rumour at the track's level counted too little. A hyperbola that missed by 109 m counted as much against as one that missed by 10 km. | A new track waits for its squawk, and a near miss counts in favour. |
| `formations` 3, three times running | A squawk read as 7,000 ft, at 3,600 ft. One track took it for its altitude, and another took the Mode C replies. They were 10 m apart and "at different levels". | Such a difference costs 1.5, not 4.5 (d57c503). |
| `dense-900` 300126, second world `corridor_half` 4 | Not traced. | They replay clean. |

200070 and 300168 had stopped failing through other changes before these were made, so they show nothing about them. Each change was shown on the other
seeds of its row.

9c977bb cost 0 to 0.5 point of Mode A/C delivery on three ordinary days, 0.1 to 0.5 with dense radio, 0.06 in `corridor-all` and 0.3 to 1.1 in `formations`. The two later
changes cost under 0.05 on the ordinary day and up to 0.5 in `formations`.

`headroom` 5301 gave one or two second targets on a live cluster. The same seed through `wam solve`, before these changes, gave none in 934,000 reports. So those are not traced.

## What is left

[A second campaign](earlier-accuracy.md#false-reports) had 13 false reports in 12.7 million. It cannot be set against the first. That one had 17.9 million reports, none false,
from `peak`, `late-links`, `clock-faults`, `bad-weather` and `transponder-faults`. And the scorer has since come to count a second target in gaps of up to 11 s near airports too. On 9c977bb, with the older scorer, 4.3 million
reports of the second mix had none. But the ordinary day's reports of no aircraft are 3 in 3.8 million, and were 3 in 3.3. **So the changes mended their seeds, and have not been shown to lower the rate.**

| runs | reports | cause | state |
|---|---|---|---|
| `ordinary-day` 410022, 420004, 420025 | 5 | A track drifts or is merged onto a wingman 50 to 90 m away, and another is shown on the aircraft that it left. Each report lies within 25 m of an aircraft of its own, but the scorer keeps the first target on its old one. | Open. Two tracks that lately had different squawks should not merge. I left the scorer as it is, since another may well do the same. |
| `ordinary-day` 410008 | 1 | A hop and back, as above. | Mended (25c6752). |
| `corridor-half` 420061 | 1 | An aircraft had a new id for one report, and then its old one again. Only the stricter scorer counts it. | Open. |
| `ordinary-day` 420060, `dense-900` 420049 | 2 | A track outlived its aircraft by 2 s, on one reply from the pool amid clutter. In the first it had the track's own squawk, which two neighbours shared. | Open. The higher score was not enough. |
| `ordinary-day` 420053, `dense-900` 410007 | 2 | A new track, made of replies from the pool, over 1 km from any aircraft. | Open. Only plots are offered to farther aircraft. |
| `ordinary-day` 410015 | 2 | A Mode S aircraft on the ground was reported after it fell silent. A neighbour 180 m away had its shared squawk. | Open. Which replies filled the slots is not traced. |

`formations` 25 is of the first kind, and now passes only by chance.

Id changes on the ordinary day are 0.52 an hour over 30 seeds, and 1.58 on the worst. They come from such hops, and from tracks that lose a formation for 15 to 30 s in turns of 3.5 to 4 g. None of these trials was committed:

| trial | id changes | why it was left |
|---|---|---|
| The publisher compares a track's likeliest codes, where a report states none. | 38 to 32 on the two worst ordinary days, and 32 to 30 in two runs of `formations` | The worst day stays over the target, and a wrong code would part two tiles' tracks of one aircraft. |
| Also, a lost target's id is given back from even odds. | 33, and 27 | No better. |
| A hard turn has 28 m/s², not 15. | 48 to 51 on three ordinary days, and 32 to 16 in `formations` | No gain on the ordinary day, and 0.1 point lost in `corridor-all`. It deserves more seeds. |

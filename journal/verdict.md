# One verdict on the service

## The problem

With every station silent, `wam status` said `healthy`, the console was green and CAT019 said Operational. Each had its own rule, and
each rule looked only at nodes. CAT019 took the nodes that were down from a message that was not recorded, so replay said Operational
where the feed had said Degraded. A network surveyed 1 km off raised no alert, since the one figure of accuracy left out ADS-B that
was called false.

## Where it is decided

| option | why not |
|---|---|
| Each view works it out from the same inputs | That is what there was. Nothing would be recorded. |
| The proposer decides, and the cut carries the verdict | The proposer would need calibration's state and the reports, which lag its cuts. `wam solve` would have no verdict. |
| The cut carries the cluster's state when it changes, and the publisher remembers it | One more thing to checkpoint, hand over in an upgrade and restore after a reset, and a replay would have to look back for it. |
| **Every tick carries a list of faults, and the publisher judges** | Chosen. The list is empty nearly always, which costs one byte a tick. It reaches every stage that has the tick, with no plumbing. |

The one thing that cannot be recorded is that nothing is being recorded. Then status and the feed say unfit by themselves, and
replay infers it from the gap between two ticks.

## What is blind

The first idea was the audit's: an area with under four usable stations in radio range. But at 3,000 m that range holds a good
part of a 220-station network, and a quarter of those is still far more than four, while a reply is heard by only 6 to 12. A share of
stations lost misses the other way: 20 neighbours are 9% of the network, and leave a hole. So the rule counts the eight nearest sites.

To check it, stations were taken out of `receptions.csv`: the peak's network with 400 aircraft, seeds 4201 and 4202, 50 s, `wam solve`.
*Kept* is the share of Mode S aircraft's 5 s slots that still had a report.

| taken out | stations in blind areas | kept | verdict |
|---|---|---|---|
| 10% at random | 0% | 100.0% | fit |
| 25% | 1 and 2% | 99.8% | degraded |
| 40% | 22 and 12% | 98.5 and 98.9% | degraded |
| 50% | 39 and 34% | 95.6 and 97.1% | degraded |
| 60% | 62 and 59% | 88.7 and 90.0% | unfit |
| 75% | 85 and 88% | 46.6 and 30.2% | unfit |
| 6 neighbours | 1 and 4% | 99.9 and 100.0% | degraded |
| 20 neighbours | 8% | 96.4 and 97.3% | degraded |
| 120 neighbours | 53 and 54% | 52.3 and 51.6% | unfit |

The same slots, by how many of the eight were left around the station nearest to the aircraft:

| left | 0 | 1 | 2 | 3 | 4 | 5 | 6 to 8 |
|---|---|---|---|---|---|---|---|
| kept under 10,000 ft | 4% | 54% | 53% | 83% | 97% | 98% | 100% |
| kept above | 8% | 31% | 66% | 88% | 97% | 99% | 100% |

Four was chosen because a position takes four, and it turns out to be where ED-142's 97% is crossed. "Blind" overstates the edge of
an area, where most aircraft are still seen, so the sentence says "may go unseen". Where many more than twelve stations hear each
reply, the rule errs on the safe side. A small blind area does not give NOGO, since a tracker would then drop the whole sensor; an
ASTERIX source whose own area is mostly blind does.

## Does it cry wolf?

Seconds of each verdict in 180 s and the few that `wam solve` runs on, with 400 aircraft and seed 4101. The unfit ones are at the start and
after the file's end.

| scenario | fit | degraded | unfit |
|---|---|---|---|
| `peak`, `free-running`, `bad-stations` | 179 | 0 | 4 |
| `few-beacons` | 171 | 7 | 5 |
| `clock-faults` | 149 | 31 | 8 |
| `late-links` | 119 | 61 | 5 |

Every degraded second had a blind area. In `late-links` whole neighbourhoods fall up to 2 s behind for up to 30 s, so that is right.
`bad-stations` was fit while the engine of that day delivered 87%: the verdict knows only what calibration has found out.

## Disagreeing with ADS-B

With stations and beacons all moved 1 km, both seeds were degraded from the first period's end, for 46 of 53 s. Unfit was the first
choice, as the positions are then wrong. But wide spoofing of GNSS looks just the same, and then multilateration is the one sensor
left that is right. So it is degraded, with a critical alert, and a person decides.

## A new cluster

A cluster that has never heard a station is unfit, and says so everywhere. Had its status exited 1, every script that waits for a new
cluster before starting the stations would wait for ever. So that one reason leaves the exit code at 0, and the first word is `ready`.
It cannot come back: a cluster that has published one report is never new again, even after a reset of the engine. `--nodes` is for
work on a cluster whose traffic has stopped.

## Honest figures

An update was due only while a track lasted, so in an outage the share made first fell and then climbed back as tracks ended. Counting
every address that is heard would instead hold it down for ever in a real network, which hears distant traffic from one side. Now an
aircraft that has been reported stays due while it is heard. While the network is mostly blind, so do those that have never been placed,
and those that fell silent, since silence then means nothing.

On three nodes with `small`, seed 1, and a fault from 30 s to 150 s of 180, in one run each:

| fault | made of due, over the run | in each 30 s from 60 s to 150 s |
|---|---|---|
| none | 98.4% | 96 to 100% |
| all beacons silent | 32.0%, where the old rule gave 69% | 0% |
| three quarters of the stations silent | 67.3% | 51, 51 and 48% |

In each of those runs, about 0.02% of 697,000 lane results were taken before a second copy had come, so that is counted and alerted on
as a share. It is no reason for a verdict: what makes it last, a node that is down, is one already.

## Coverage

Leaving the stations that are down out of the description does not work: the model lets the nearest four that remain hear every
reply, however far they are. So a station that is down keeps its place among those that would have heard.

Cells worse than 150 m were first dropped by tightening the test for a position. That also changed what a loss means, and on the sparse
networks 82% were predicted lost where 56% were, which fails the check. A loss is now judged as before, by what the engine would
publish, and the 150 m decides only which cells are drawn.

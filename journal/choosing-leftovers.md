# Choosing the leftovers that tiles are given

**Problem.** Above 18 hearers, or under overload, a lane handed over one leftover in 31 and grouped by other
thresholds. Below that it handed over all. So `dense-radio` had no pool and lost a tenth of its Mode A/C updates,
while `busy-continent` sent 662,000 leftovers a second, and its tiles took nearly four times the CPU of `headroom`'s.

**Choice.** Stations are pooled by their rate of code 7777, against a threshold that rises smoothly with the network's
own rate (8dc6965). [The manual](../docs/mode-ac.md#which-stations-are-pooled) has the rule. What a small group must
show is now a share of the usual hearers.

## Who can know what is needed

| who decides | why not |
|---|---|
| Each lane, from its own codes | It has about six leftovers a second from a station, and a corridor has only twice the median. Lanes would disagree, and a search needs a station whole. |
| The tiles, by asking | Lanes would depend on tiles, so neither could be recomputed alone. Sent through the cuts it could be replayed, but `wam solve` keeps up to 5 s of ticks in flight. |
| The tiles, by dropping | `headroom` has 2.1 million leftovers a second, and each goes to 2.5 tiles. |
| The gateway, by counting overlaps | It would change the stored block, and it tells less than 7777 does (below). |

I built none of these. Calibration runs on every node and a route may depend on the frame, so a count of one code needed no new
message or format. It adds 48,000 receptions a second to the common input of `headroom`, and 11 to that of the peak.

## Which measure

I charged each missed Mode A/C interval of a run with no pool to its 24 nearest stations, ranked the stations by each
measure, and counted the leftovers that cover 70% of that need. In thousands a second:

| stations ranked by | `dense-radio` 2 | `dense-radio` 3 | `headroom` 9 |
|---|---|---|---|
| the need itself, for each leftover | 29 | 27 | 36 |
| **rate of 7777** | 40 | 34 | 52 |
| rate of codes with 11 pulses | 46 | 44 | 187 |
| with 10 pulses | 55 | 60 | 527 |
| share of receptions that are left over | 55 | 51 | 345 |
| share that overlap the one before | 45 | 43 | 250 |
| share with four others in 42 µs | 47 | 35 | 103 |
| all stations | 208 | 216 | 2,111 |

I had expected the measured clutter to do. It does not: with 45 hearers every station has much of it, and only garbling by
*several* replies at once hides an aircraft.

That garbling adds pulses is physics, but how often a receiver gives 7777 is not. So the rule fails towards accuracy: a
network with few of them is pooled whole, whatever that costs. The second generator, whose garbling adds at most two
pulses, is such a network.

## What it gains

Each row is one build, with only the choice of stations changed. Seeds 1 to 4 of `dense-radio`, 40 s, which I tuned on.
Tiles are in ms of CPU for a second of traffic, on a busy machine.

| pooled | leftovers a second | Mode A/C delivered % | tiles |
|---|---|---|---|
| none | 7,000 | 90.2, 87.2, 88.0, 91.5 | 100 to 130 |
| by the rule, as first tried | 83,000 | 94.5, 94.4, 96.4, 96.2 | 490 to 670 |
| with five eighths of its highest threshold | 104,000 | 94.6, 94.8, 96.4, 96.3 | 750 to 940 |
| later, by the rule | 83,000 | 94.7, 95.2, 97.6, 96.5 | 360 to 410 |
| later, all | 210,000 | 95.8, 95.5, 98.6, 96.9 | 720 to 880 |

On `busy-continent` (seed 8, 20 s) the first rule took the leftovers from 662,000 to 192,000 a second and the tiles from
2,960 ms to 1,180, and Mode A/C delivered from 99.84% to 99.77%. The constants that were kept give 165,000. On `headroom` they
give 139,000 for 68,000, and **its corridor's tile now takes about a quarter of a core,** where it took a thirtieth.

## On new seeds

Seeds 810001 to 810010, 60 s, Mode A/C. Each cell is e382d60, then fe5109d, so the builds also differ in the search of the pool
and in the tests for a report. `dense-900` is dense radio with the corridor and little else.

| | `dense-radio` | `dense-900` |
|---|---|---|
| delivered %, worst | 89.4, **94.8** | 71.5, **89.6** |
| mean | 91.5, 97.0 | 79.8, 96.7 |
| second targets | 2, 0 | 1, 0 |
| reports of no aircraft | 0, **1** (810006) | 0, **1** (810003) |
| wrong squawks %, mean | 0.02, **0.05** | 0, **0.10** |
| worst | 0.18, 0.11 | 0, **0.40** |
| lanes, ms a second | 216, 200 | 66, 65 |
| tiles | 100, **410** | 30, **210** |

**The gain has a price in wrong codes.** The aircraft that are now tracked are the most garbled, and are often read by four stations. A
wrong squawk is mostly the true one with a pulse gained, and is stated for several passes running. Letting the chance that all
stations garble alike rise further with the clutter helped one map of four and harmed two, so I left it.
[A test of the report](wrong-codes.md#one-radars-garbling-with-dense-radio) later took out most of them.

On the second generator's `dense_radio` (seed 7701, 40 s), Mode A/C went from 99.7% with three second targets to 99.4% with none.

## What is still missed

The aim was 99.5%. Of 343 missed intervals on two maps:

| the aircraft | intervals |
|---|---|
| had a sure reply, but its report was withheld as possibly another target's or a phantom | 117 |
| had a reply, but its track was not confirmed or the reply not sure | 117 |
| had a track, which found no reply | 77 |
| had no track | 32 |

Most are in the corridor, where five to seven of 45 stations read a reply alike once in 4 s. These did not help:

| trial | effect |
|---|---|
| Ten times each track's bound on searching | +0.3 |
| Five hundred times the income for initiation | +2.4, for six times the CPU, before radar sweeps were followed |
| Clutter counted as 0.3 of itself, since a station hears a wider area | +0.2; at 0.15, four false reports on one map |
| No more stations asked of a small group than at the peak | +0.6 to +1.5, and eight false reports more in two runs |
| Five stations for a code that is in use nearby, not six | +0.1 |

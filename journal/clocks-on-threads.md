# The clocks on several threads, and then as units

**Problem.** Every node runs the whole calibrator on one thread, before any lane of that tick. On `nation-attacked` it took a second for the first second of traffic, with ticks of 150 ms, and 150 ms a second after that.
More machines shorten none of it: a simulation of the cluster gained 1.1 times from 12 machines to 24.

## Where its time goes

`nation-attacked` from 5 to 25 s, on one thread of a very busy machine, in ms a second, after [the suspects were made cheap](open-faults.md) and before the rest of this page. The timers were temporary.

| | | can it go by region? |
|---|---|---|
| The 32 regions of clocks: 1,000 replies tried and learned a second, 25 µs each, and a step of 40 µs ten times a second | 49 | Yes, and it does |
| Bundling 50,000 sampled receptions, and handing them to regions | 14 | Yes |
| The fit's sample: sorting, crossings, a first look at each reply | 21 | Yes, by the fit's regions |
| Beacon cells | 12 | Yes, by beacon |
| Adjusting the cells | 6 | Only the reading of paths |
| Stitching, and the watch on GNSS | 13 | Only the reading of members |
| Putting fits in force, paths, UTC, the table, health | 16 | No |
| All | 131 | |

An earlier estimate put the floor at 10 ms, for beacons alone. The filters' arithmetic adds about 5. The rest is spread over some forty functions, none above a twentieth, and mostly waits for memory: each part runs once in 100 ms, after the lanes have emptied the cache.
So what stands in the way is the layout of `StationRecord` and `ClockMember`, which a dozen passes each read a line of.

## Threads

Each 100 ms, `Calibrator::step` hands `ForEach` one job for each region of clocks, and one for the fit's sample. `save_parts` hands it the state's fields. A job writes only what is its own, and results are taken in a fixed order, so the bytes are the same on any number of threads.
Regions take turns at their slow chores, so that those do not fall in one tick.

| change | gain by itself |
|---|---|
| The suspects side by side, the filter's update in the widest registers, no beacon measurements of clocks that replies follow, pieces as sets of bits | Not timed apart. The first second takes 240 ms for 990, and the steady cost is 106 for 153. |
| Each region picks its own stamps out of a reply | It takes most of 7 ms a second off the serial part. |
| [Crossings are summed once](traffic-ties.md#the-cost-of-holding-neighbours) | Half of the calibrator on `ordinary-day`, and nothing here. |

## The result

The calibrator alone on `nation-attacked`, on one thread, side by side on two cores of a very busy machine. They are single runs, of 16 and 22 s.

| | 0.6.0 | now | the aim |
|---|---|---|---|
| The first three seconds, ms | 1,525, 1,071, 317 | 226, 199, 162 | |
| From 10 s, ms a second | 184 | 92 | 10 to 15 |
| Ticks over 10 ms, in the first 3 s | 32 of 120 | 23 of 120 | |
| The same, later | 22% | 0.7% | 1% |
| The longest tick, ms | 347 | 38 | 50 |
| A save, ms | 19 | 20 | 10 |

So the steady cost misses its floor by six times, and a cold start's ticks and the save miss 10 ms on one thread. What helpers gain in a node was not measured by itself.
A large network under a thin sky has 41 to 49 MB of state, and its save takes 45 to 80 ms. Nearly all is in one field, which helpers do not share.

With all but 4% of the traffic put off, and the sample kept, it took 95 ms a second on a core that ran the same first seconds 1.27 times as slowly. So it is no dearer then, and the fits take half.

**Not built.** Stepping a quarter of the regions in each tick would even out one thread's ticks, but gains nothing once helpers share them, and ticks may be 50 ms. Hearing receptions in three jobs would share only 0.4 ms a tick.

## The next step: regions as units

This is a design. None of it is built but the shape of `ClockRegion`. [The clocks have stayed on every node](calibration-by-region.md) since their table is as large as their input, and another hop would delay each report. With a sample of 50,000 receptions a second the first no longer holds, and the delay below avoids the second.

**A unit** is a *district*: some neighbouring regions of clocks, with the beacon cells and the fit's sample of their stations. There is a fixed number, as with tiles, and each runs on three nodes. Two must agree on its output, as on a lane's.

| | |
|---|---|
| It reads | The sampled receptions and beacons of its members. Blocks get a common section for each district, and a station goes to about two. It also reads the last *frame* that it is due to have: each member's place, echoes, anchoring and GNSS verdict. |
| It gives, each 100 ms | For each member: its map on the region's time, variances, piece, last measurements and hand-over. For each path: its reading. For each piece, its differences, and a list of open faults when that is new. For the fit, the replies that it took in. That is about 15 kB for a region. |
| Every node still does | The adjustment of cells, the stitching, UTC, and the table, from those outputs. That is 25 to 35 of the 131 ms, and grows with stations and not with traffic. |

**Nobody waits.** The table of tick *t* is made from the districts' outputs for tick *t* − *k*, and the frame that a district reads is *k* ticks older again. *k* is fixed, at 100 ms or so, which is more than a unit takes to be agreed.
A district that is later than that must not hold the others up, so the cut names each district's newest agreed output, as it names blocks. The table goes on with the last one named. Replay then needs only the cuts.

**The 2 s rule stays as it is.** `ClockTable::calibrate` compares a reception's stamp with those of its station's accepted measurements, and not with the table's age. An old table only refuses more.
A district that stalls for 2 s therefore silences its own stations, and no others. The budget is thin where it is thin today: a beacon that sends once a second has 1 s to spare, of which the present schedule takes up to 0.3, and this another 0.1.

**What gets worse.** An upheaval reaches the gate *k* later. It takes 0.3 s or more today, and a track that jumps waits 1.5 s for it, so there is room, but the drags and steps must be run again. Crystals coast 100 ms longer.

**What the code already has.** `ClockRegion::step` takes an `Input` and gives an `Output`, and reads no other region. Its open faults are made inside the step, and wait in `OtherSources` for the stitching that first reads those clocks.

**What it lacks, in order.**

1. `Input` has all the `Records` and the table. It needs only the frame.
2. `stitch`, `publish` and `check_corrections` read members directly. They should read a summary in `Output`. That also ends most of their cache misses, so it pays on one thread.
3. The delay of *k* ticks, on one thread first, judged in pairs.
4. The sections of blocks, and the units. Only this step touches the cluster.

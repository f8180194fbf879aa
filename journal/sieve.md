# Making Mode A/C lanes and tiles cheaper

**Problem.** Mode A/C was over half of the engine's CPU on `nation`. Of 3.3 million receptions a second, seven in ten are clean replies of
Mode S aircraft, and 400 reports are due. A profile showed that the cost followed all that was heard: 375,000 sources tried, 20,000 plots,
9,400 contests and 5,000 updates of tracks a second.

**Choice.** Each lane places a well-heard reply from its own first arrivals, and drops it if a source of its own is served there. Nothing
flows back from tiles or other lanes. Tiles settle more plots without a contest, and test stamps by turns.

Times are CPU in ms for each second of `nation`, on a machine whose speed varied by a third. Each is scaled to a run in which decoding the
blocks took 23 ms. *First* is the first 10 s, and *later* is from second 12 on.

## A table of known aircraft, or none

A prototype had made Mode A/C 2.6 times cheaper with a table of all known aircraft, shared by the lanes, and a door that let in 1.8 ms of every
16.8 unless a tile asked for more.

| | the table and the door | first arrivals (kept) |
|---|---|---|
| new messages and saved state | 0.8 MB/s to every node; a table in checkpoints | none |
| a late unit | holds up all lanes, or opens the door | holds up nobody |
| a newcomer under one slow radar | waited 45 s, for 23 | is plotted from its first reply |
| a cold start | no gain until the table fills | the same cost as later |
| a climber's next code, a turn | needs the table's prediction | needs nothing |
| receptions that are calibrated and sorted | three in ten | all |

The last row is the price. No door is safe without the arrival times: a mask by code and station hides a stranger, and one by time hides half
of a slow radar's passes.

## Tiles

| change | first | later | why it gains |
|---|---|---|---|
| before, without the corridor's tile | 2,190 | 505 | |
| A follower ends once its Mode S aircraft is heard well. Stamps are tested by turns. | 1,510 | 365 | Followers made at a cold start took their aircraft's plots for good: 2,700 updates a second. A station was tested 240 times a second. |
| A plot at a Mode S aircraft that has no velocity or squawk yet starts no track. A track over 400 m away is no rival. The meter of garbling counts only time that was heard. | 790 | 275 | Tracks begun in the first 10 s fell from 5,000 to 1,500. The meter took its first 25 ms for 4 s, so every station was pooled for two seconds. It did the same when an overload ended. |
| A test of makes skips the trials that bear on no split. | 695 | 255 | |

**A wrong step.** Ending followers everywhere lost nothing on `nation`, but 0.9 point of Mode S delivery in the second world's `dense_radio` (seed 7711),
whose corridor hides Mode S aircraft more often. Keeping only the hidden ones won nothing back. So followers stay wherever the pool is searched,
which costs `dense-radio` 100 updates a second.

**After shedding.** A silence of 3.5 s made every Mode S aircraft faint for 15 s. All plots then needed a contest, and each aircraft in thick clutter got a
follower, which lasted. A silence of all aircraft, or an overload that puts off over half, is now not counted.

| `dense-radio`, in the 11 s after 5 s of shedding | contests a second | new tracks | tiles but the busiest, ms a second |
|---|---|---|---|
| before | 3,960 | 1,410 | 240 |
| after | 720 | 17 | 71 |

## Lanes

| design | later | |
|---|---|---|
| before | 495 | Sources 145, the blind search 125, intake and sorting 225. |
| First arrivals, on the grouper's own lists | 510 | My guess was 160. Each of 380,000 seeds a second scanned its company one by one, and all that was taken still went through the grouper's loops. |
| The same as a sieve before grouping, four receptions at a time. Highway's sort for the radix sort. No blind search of 7777 in dense radio. | 350 | |

The sieve takes 2.28 million receptions a second, as 82,000 replies. It leaves 3,000 well-heard replies a second to the sources, since their
first arrivals were mixed.

Highway sorts 860 keys in 3.7 ns each with AVX-512 and 7.9 with AVX2, where the radix sort took 10. A call costs 400 ns, so short lists do without.

**Failed:** keeping leftovers for slow links only if their code has a source. Nearly every code has one somewhere, so it dropped one in seven,
and the test cost more than that saved.

## Fewer plots

| change | effect on `nation` | kept |
|---|---|---|
| A source that nine stations hear en route rests for 2.5 s, once it is 8 s old | Plots fall from 20,600 to 15,600 a second, and lanes and tiles by about 40 ms. Delivery is the same. Of Mode A/C reports 27.3% have a height for 28.4, and on `rare-aircraft` 30.6 for 31.0. | under overload only, since heights have no budget |
| The same for 1.7 s | Half of the gain, and half of that loss. | no |
| The same for squawks alone, or altitudes alone | Each has about half of the gain and half of the loss, so heights are lost for want of fixes to average. | no |
| The sieve from 9 stations, not 13 | Nothing. On `peak` it takes three receptions in ten, and the lanes cost a tenth less. Sparse and dense networks then have one path. | yes |
| A garbled copy of a Mode S aircraft's reply is known by its arrival times | 700 contests fewer, of 3,500. | yes |
| The blind search counts only company within 150 km, in dense radio | 10 ms, for 0.4 point of Mode A/C delivery. Weak aircraft are heard from farther than I thought. | no |
| A source is tried only if three of its stations heard the code within one flight | Under a tenth fewer are tried. After the sieve, runs are that short anyway. | no |

## Gating only what may be reported

A fix that could not be reported took the risk of its track's last weighed fix, if both had five measurements to spare. A pass's first reply
gave way to its last.

| | gates a second | Mode A/C delivered, % | with a height, % |
|---|---|---|---|
| `nation`, all gated | 2,550 | 96.70 | 27.3 |
| `nation` | 1,570 | 96.25 | 25.1 |
| `peak`, all gated | 680 | 99.63 | 39.2 |
| `peak`, from two to spare | 475 | 98.99 | 35.0 |

That is 15 ms on `nation`, for twice the budget. I guessed that scaling the old risk up was the cause, but leaving the height's part unscaled changed
nothing. The cause was not found. The code is in the history, and was removed.

## What is left

`nation`, later, on one profile with the long rest en route. Without it, lanes take about 15 ms more and tiles 25. The floor is the prototype's estimate, which has a door; without one, the first four rows cannot fall under
about 90 (estimated).

| ms a second | before | now | floor |
|---|---|---|---|
| calibrating and storing 3.5 million receptions | 225 with the next, and leftovers | 48 | 25 |
| waiting for the prompt links, and sorting | | 34 | 15 |
| the sieve, for 85,000 replies | | 71 | 14 |
| keeping and handing over 1.1 million leftovers | | 51 | |
| its 12,500 plots | | 52 | 4 |
| sources, for the rest | 145 | 30 | |
| the blind search | 125 | 41 | |
| **lanes** | **495** | **330** | **60** |
| routing to tiles | 30 | 24 | 20 |
| updates, of which the gate is over half | 160 | 70 | 30 |
| contests | 87 | 22 | 7 |
| stamps and gaps | 97 | 33 | 27 with sightings |
| the pool, looks, initiation and tables | 160 | 83 | |
| **tiles, without the corridor's** | **505** | **208** | **85** |
| first 10 s: lanes; tiles | 495; 2,190 | 385; 635 | |

So without it lanes are 1.4 times cheaper, and tiles 2.2 times, or 3.4 in a cold start. That misses three times. No function of a lane has over a seventh of
its time. What stands in the way:

- **Every reception is handled.** Decoding one takes 7 ns on this machine, and a lane spends 40 more before any reply is solved. Half of the wait is
  for memory: fetching ahead only moved that into the intake. Records of 16 bytes, for 24, might save 12 ms.
- **A lane cannot tell a Mode S aircraft.** Five plots in six are of one, and cost about 85 ms in lanes and tiles. Only news from the Mode S lanes can
  spare them. It need only lengthen a source's rest, so it could be late or missing without harm.
- **Garbled copies** cost about 100 ms, since their clean receptions are in another lane.
- **One code on many aircraft** no longer costs its square where first arrivals come unmixed. Where thousands answer with one code under sparse
  stations they do not, and each source still dates all receptions of its stations, up to the lane's budget.

Two more trials gained nothing that I could measure: sorting only those leftovers that could show dissent, and remembering the stations' rows in a test of makes.

## The account

Mode A/C delivered, in %, with these changes off and on in one build. A harmless change moves these by 0.25.

| load | off | on | |
|---|---|---|---|
| `nation`, 30 s | 96.39 | 96.45 | |
| `dense-radio` | 93.06 | 92.59 | No one change causes it. The aircraft that differ are hidden in the corridor, and their plots are as good. |
| `peak` | 99.67 | 99.65 | |
| the second world's `dense_radio` | 98.94 | 98.89 | Mode S: 95.83 and 95.94 |

That is 0.12 point on average. These runs had the long rest en route, which also took 0.9 point from the share of Mode A/C reports with a height.
The waits for newcomers, strangers and emergencies in `rare-aircraft` are within the old engine's own noise.

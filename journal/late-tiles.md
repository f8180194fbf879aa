# A crowd delays only itself

**Problem.** A tick is published once every tile has finished it. The corridor's tile is one thread, and its cost comes in bursts: 10 to 12 ms at the mean, 60 to 100 at p99, for several ticks running.
In the slowest 1% of ticks it was 525 of 540 ms with two local nodes, and 260 of 500 on separate machines. Nine reports in ten need nothing from it. The queue that it makes is also taken for an overload.

| option | verdict |
|---|---|
| The publisher takes every tile's result of a fixed number of ticks before. | No change of format. But to hide a burst that must be 200 ms or more, on every Mode A/C report, and the oldest would pass 750 ms. |
| Cuts name a tile as late once it is seen to be. | Two or three ticks are cut by then, and all later ones queue behind those. It turns 500 ms into about 300. |
| Cuts name the agreed results of all tiles. | No tile is ever waited for, but all Mode A/C is a tick later, in small networks too. |
| Cuts name the agreed results of the crowds' tiles only. | Nothing else ever waits. But a result is agreed only after the next cut is made, so the crowd is two or three ticks late, and its reports are already the oldest. |
| **Cuts name the result that a crowd's tile is making.** | It has until that cut's lanes are done. The crowd is one tick late, and others wait for one step of a burst at most. |

## The design

**The cut** gets a list of *late tiles*, each with the last tick whose result this tick takes. A tile that is not listed is taken up to the tick itself, as today, so old recordings and small networks are unchanged.

**The proposer** lists a tile while its steps average over 8 ms, by the cost meter, and names the tick after the last for which its own ballots have two votes.
In an overload the lanes are behind too, and that would delay the crowd by the whole queue a second time. So it is named no further behind than it trails the lanes, plus one.
The named tick never goes back, and is at most 8 ticks old. Beyond that reports wait as they did, and the rule for overload sees it. So memory stays bounded, and a stuck tile is still found.
A voter whose publisher does not keep up lists nothing, which is always safe.

**The publisher** takes, for each tile, the results after the last that it took, oldest first. That is none, one or several. They can be joined end to end, unless a later one has `began` set, which voids the earlier ids.
The cut before says what was taken last, so this needs no state. Drafts that are too old for the cut are refused as too late, as they are now, so a burst costs the crowd some reports and nobody else any.

**Checkpoints.** Every tile is punctual in a checkpoint's tick, so a checkpoint needs no new part. A burst that meets that tick delays all reports, as every burst used to.
The next tick's results name the states, and the first cut made that tick punctual too. But it waits for the crowd's save, the longest stall of all, so the builder now gets those names when they are taken.

**Replay** keeps each tile's outputs until a cut takes them. Tiles never read the publisher, so they still run ahead.

**Failures.** A tick that was published is never skipped. For a late tile that reads: a tick whose result was taken. Who is live, which spares lag, and who may take several ticks in a job all allow for the tile's lateness.

## What lateness does to the reports

I expected second targets at the borders, where the publisher joins two tiles' tracks. So a copy of `stage_bench` held tiles' outputs back, and handed the publisher several at once, joined end to end.
This is one minute of `three-corridors`, scored against the truth. A burst holds a tile for 400 ms, once in 5 s.

| late | delivered, % | worst 5 s, % | second targets | changes of id | Mode A/C: median age, oldest, ms |
|---|---|---|---|---|---|
| none | 99.64 | 98.97 | 0 | 21 | 109, 415 |
| the three crowds' tiles, by 50 ms | 99.64 | 98.97 | 0 | 21 | 159, 465 |
| the same, with bursts | 99.64 | 98.97 | 0 | 21 | 160, 660 |
| every second tile, with bursts; no crowd's was among them | 99.64 | 98.97 | 0 | 21 | 109, 501 |

Nothing but age changed, and Mode S kept its median of 62 ms. It is one seed, and few Mode A/C aircraft cross a border in a minute, so it does not rule second targets out.

So it was repeated with borders in mind: 600 aircraft, 70% of them with only Mode A/C, for 120 s in each of four seeds. Every second tile was 50 ms late, and in bursts 400 ms.
Delivery, the worst 5 s, wrong squawks and changes of id (0, 1, 0, 0) were the same to the last digit, and there was no second target.

## Results

Three simulated nodes with ticks of 50 ms, in which every job takes 15 ms. The crowd's step takes 15 ms more, and 110 ms in five ticks of every 101. Three runs of 100 s, with 6,000 ticks in all.

| a cut names | a tick's wait, ms: median, slowest 1%, longest | the crowd's reports: median age, oldest | ticks that shed something |
|---|---|---|---|
| no late tile | 85, 480, 506 | 237, 618 | 2,011 |
| the last agreed result | 70, 101, 392 | 301, 640 | 132 |
| **the result that is being made** | 70, 137, 392 | 251, 644 | 131 |

The longest waits, and the shedding that is left, are presumably of bursts that met a checkpoint's tick. `simulate --crowded` runs the seeded faults with such tiles.

## What it costs

A crowd's reports are a tick later, less the wait for its own step that they no longer have. That includes an emergency that only Mode A replies give there.
It does nothing for the *oldest* report, which is the crowd's own.

# A crowd delays only itself

**This is a design, and is not in the product.**

**Problem.** A tick is published once every tile has finished it. The corridor's tile is one thread, and its cost comes in bursts: 10 to 12 ms at the mean, 60 to 100 at p99, for several ticks running.
In the slowest 1% of ticks it was 525 of 540 ms with two local nodes, and 260 of 500 on separate machines. Nine reports in ten need nothing from it. The queue that it makes is also taken for an overload.

| option | verdict |
|---|---|
| The publisher takes every tile's result of a fixed number of ticks before. | No change of format. But to hide a burst that must be 200 ms or more, on every Mode A/C report, and the oldest would pass 750 ms. |
| Cuts name a tile as late once it is seen to be. | Two or three ticks are cut by then, and all later ones queue behind those. It turns 500 ms into about 300. |
| Cuts name the agreed results of all tiles. | No tile is ever waited for, but all Mode A/C is a tick later, in small networks too. |
| **Cuts name the agreed results of the crowds' tiles only.** | Below. |

## The design

**The cut** gets a list of *late tiles*, each with the last tick whose result this tick takes. A tile that is not listed is taken up to the tick itself, as today, so old recordings and small networks are unchanged.

**The proposer** lists a tile while its counted work is over a sixth of a tick, by the cost meter, and names the last tick for which its own ballots have two votes and the output. So whatever a cut names exists on two nodes,
and no publisher waits for it to be computed. The named tick never goes back, and is at most 10 ticks or 400 ms old. Beyond that the cut names what is not yet there, reports wait as they do today, and the rule for overload sees it.
So memory stays bounded, and a stuck tile is still found. A voter that does not publish lists what the last cut did.

**The publisher** takes, for each tile, the results after the last that it took, oldest first. That is none, one or several. They can be joined end to end, unless a later one has `began` set, which voids the earlier ids.
The cut before says what was taken last, so this needs no state. Drafts that are too old for the cut are refused as too late, as they are now, so a burst costs the crowd some reports and nobody else any.

**Checkpoints.** At a checkpoint's tick a late tile has results that are not yet taken. They are a new part of the checkpoint, which the builder adds as they are agreed, together with the tile's state. A publisher that starts from it
begins with those. Making every tile punctual at that tick would need no new format, but one burst in ten would meet it.

**Replay** keeps each tile's outputs until a cut takes them. Tiles never read the publisher, so they still run ahead.

**Failures.** A tick that was published is never skipped. For a late tile that must read: a tick whose result was taken. The rules on who is live, who may take several ticks in a job, and which snapshots may be used all go by the published tick,
and must go by the tile's own.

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

## What is left to show

- A crowd that lies across a border, over many seeds, in the paired comparison.
- An emergency that only Mode A replies give is one tick later in a crowd, and the wait for an emergency may not rise. A tile could be made punctual while it suspects one.

The simulation of costs gave the longest wait for a report on six machines as 48 ms for 186, if no report waited for any tile.

A first cut, in which a block names the crowds' tiles as late, is in [late-tiles.patch](late-tiles.patch). It is written against 9f918f33, and has not been built against it.

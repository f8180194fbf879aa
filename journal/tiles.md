# Dividing Mode A/C tracking into tiles

## The problem

Each publisher tracked every Mode A/C aircraft on one thread. On the busy continent that took 0.9 to 1.35 cores
which no further machine could share, and `wam solve` on eight threads was under twice as fast as on one.

## Where the borders go

| option | for | against |
|---|---|---|
| A fixed grid on the globe | No edit ever moves a border. | One corridor in a few lies on a border, and is then searched twice, by tiles that each see half of it. |
| **Areas around airports, then stations** | An approach is at least 75 km from any border. | Adding an airport moves borders. |

Only the second was built. A moved border costs what a lost track costs, since ids are given afterwards by
association. The tile of an area comes from a hash of its centre's name, because counting the centres would
renumber all after a new one, and restart every tracker.

## How large, and which stations

The figures are Mode A/C delivered, and CPU seconds of `wam solve` on one thread of a busy machine, one run each.
The tracker is that of commit e66596f.

| centres apart: airports, stations | reach of a station | `corridor-half` 31 | `ordinary-day` 41 | `ordinary-day` 42 |
|---|---|---|---|---|
| one tile for all | | 99.23%, 7.6 | 94.47%, 15.6 | 96.84%, 15.6 |
| **150, 250 km** | **12th neighbour** | 99.21%, 8.8 | 94.36%, 22.1 | 96.61%, 17.5 |
| 150, 250 km | 6th neighbour | 99.14%, 8.4 | 94.18%, 20.0 | 96.73%, 16.8 |
| 80, 120 km | 12th neighbour | 99.18%, 8.4 | 94.32%, 26.9 | 96.75%, 21.7 |

So tiles cost up to 0.2 point and 12 to 40% more CPU, nearly all from ungrouped receptions that several tiles
each search. With the tracker of 0.2.0 they cost 0.06 to 0.1 point, mostly in the first seconds. The 24th neighbour
gained nothing there. Smaller areas cost more and deliver the same, and the shorter reach saves under a tenth.

It would be cheaper for each tile to ask the lanes for the stations that it needs. That makes lanes depend on
tiles' earlier outputs, and a lane could then not be computed again alone. It was not tried.

A wrong guess: I expected the margins of plots to be the cost. They add about a fifth to the plots, which are cheap.
What did cost was a budget for blind search in each of about 90 tiles. On the first 14 s of the busy continent the
tiles took 4,057 ns a reception, twelve times the old publisher, until search was paid for by what it finds.

## Who reports an aircraft at a border

The first design gave each target an owner, with hysteresis. An owner that has lost the aircraft then leaves a gap
while the other tile has it, and the hand-over needs rules of its own. But all Mode A/C slots have one phase, so the
publisher can take the first report of each slot from whichever tile has one, and there is no hand-over.

What remains is to decide that two tracks are one aircraft. A wide gate joins the members of a formation, and a
tight one makes a second target whenever a track is astray. So there are three outcomes. Good odds join. A new track
near a target that its own tile does not follow waits. Only a tile that follows both may say that they are two.

A track first counted as followed for two intervals after its last report. A track that was lost in a stack and found
again 8 s later then got a new id. Counting from the start of the slot took the id changes from 4 to 2 on
`ordinary-day` 41, and left them at 13 on 42, where they are within formations.

**First come did not last.** Two tiles that both tracked a formation could take its members for each other, and
whichever reported first in a slot then decided. Since a8a516f the tile of a target's last position reports it for as
long as it follows it, and another tile only fills a slot that it lets pass. A former id is also no longer revived
beside a current one. The gain was small. On `ordinary-day` 71001, 71002 and 71010, delivery moved by at most 0.01 point,
the id changes went from 13, 5 and 9 to 11, 5 and 9, and the two second targets stayed.

## What stays serial

The publisher took 24 ns a reception on the busy continent (`engine_bench`, seed 51, a busy machine), or 0.10 core.
Filling Mode S gaps from Mode A/C replies went into the tiles, because those replies are 62% of all plots. The price
is that each Mode S report is also sent to its tile.

## The cost of dealing

A lane's output was dealt into new lists for each tile in each tick, which were freed long after, when they had left
the cache. Keeping the lists took `wam solve` on 24 s of the continent from 32.7 and 27.8 s of CPU to 24.3 and 25.0 s,
side by side on a very busy machine, with the same bytes.

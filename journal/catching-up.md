# One way to start computing

**Problem.** Computation has to start somewhere in five cases: a node restarts, a node falls behind, a
lane moves, a third opinion is needed, and a node becomes a voter. After a power loss on all machines,
there must also be one tick for which the state of every stage exists somewhere.

A unit that runs elsewhere is [now copied from there](moving-work.md). The checkpoint serves the other cases.

## Options

These were weighed on paper; only the last was built.

| option | why not |
|---|---|
| Each node checkpoints its own lanes | A cold start has to find a tick that is complete across all disks, with one of them missing. Replay needs the same search. |
| Copy a lane's live state from its other copy | Quickest, but it cannot serve a cold start or a third opinion, so there would be two mechanisms, and the rarer one would be the less tested. |
| Lanes send their state with their result, and each publisher keeps a whole checkpoint | Chosen. Any one file starts any node, or a replay. |

A checkpoint is made every 4 s, which bounds every catch-up. Only each fourth goes to disk, where they
then cost 0.13 bytes a reception.

## What it costs

The lanes' state is 1.9 MB at the peak and 15 MB on a continent, and at first it crossed the network six times
(two copies, three publishers). On separate 4-core machines with a continent's traffic, the slowest
report of each half second took 60 to 100 ms from its tick to the consumer, and 135 to 260 ms in the
half seconds with a checkpoint. That is what sets p99 age there. Spreading the lanes' saves over many
ticks would remove it, at the price of a checkpoint that is no longer of one tick.

### Each state once

By beaac69 the states on a continent had grown to 180 MB of messages every 4 s. Both copies' results already
carry the state's digest, so a second copy of the state proves nothing more. A publisher that runs a lane now
uses its own, and otherwise the copies take turns. The risk is that the sender dies first, and that
publisher then misses one checkpoint. Its heartbeat shows that, and all copies send it the next. The gain was
not measured alone.

Afterwards, on one busy machine with five nodes, the slowest report of a half second took 12 to 48 ms from
its tick, and 60 to 77 ms with a checkpoint. With twelve nodes a checkpoint took 56 to 117 ms.

A checkpoint of a continent is over 27 MB. When a node dies, each node that is no voter fetches one. It
was packed for each of them, and was more than a link's share of the queue, so the messages behind it were dropped.
It is now packed once, and not counted (cacfa9d). Fetching only the lanes that move would be less again, but a
node would then hold a checkpoint that cannot start anything else. Not built.

## What went wrong

- **A checkpoint that did not load stopped everything.** Two structs had the same name, the linker
  mixed their encoders, and no saved calibration loaded. The first kill of a node then ended the
  reports on the *other* nodes: their catch-up for the orphaned lanes failed, and the failure was
  treated as the calibrator's, which stopped their healthy runs as well. It was also retried 40 times a
  second. A failed catch-up now ends only itself, and the same failure is retried once a second.
- **Voters can restart further back than the lanes.** They start from disk, up to 16 s back, while a
  node that kept running holds results only since the last checkpoint in memory. Such a node now
  notices that every publisher needs a tick that it has forgotten, and starts again itself.

## Placement is not agreed

Putting the placement of lanes in the cuts was the obvious course. It is not needed, because a lane's
result does not depend on who computes it. Each node works the placement out from its own view, and
gives up a lane only when its new owners say that they have it running. Two nodes that cannot see each
other then each cover for the other, which an agreed placement could not express.

A vote that passed on used to change the placement too, since voters get fewer lanes. So 10 s after a voter's
death every node caught up a second time. The load now belongs to the first three seats. In a large cluster the
new voter takes the old one's seat, and only its own lanes move. In a small one nobody changes seats (2570d56).

## A third opinion that took a second

One seed in 10,000 had held reports up for 1.04 s, and a change elsewhere then hid it. Asking for that
fault alone (`simulate --nodes 12 --fault odd-copy`) showed it in 17 of 400 seeds, at up to 1.4 s.

I guessed at a crowded read queue. A trace showed the new run waiting 900 ms for its *first* tick and then
racing: 60 + 120 + 180 + 240 + 300 ms, or five tries. A cut names one list of holders for all of a gateway's
blocks, and that list grows past three when the gateway changes its stores. A catch-up asked them one
at a time, to spare their disks, and most did not have the block. It now asks all at once when the list is
that long. The same 400 seeds then waited at most 296 ms.

## Spreading the work of a restart

After all six nodes of `nation` had lost power, the first plan gave every unit to the first nodes that were back, and two of them computed 25 s of traffic again while four idled.
A node took a unit only while it kept up with the newest cut, which none could. While reports are over 40 ticks behind the cuts, keeping up with the reports is now enough.
In the costed simulation, with three nodes back 3 s after the others, four seeds had 16, 21, 21 and 19 s without a new tick, for 22, 33, over 35 and 27 s. The rest is the distance from the checkpoint.

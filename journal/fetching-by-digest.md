# One way to fetch by digest

**Problem.** Descriptions had one protocol of requests and slices. States had another, with three kinds of source, and only one kind was checked against a digest.
A unit that moved took the present state of one running copy, which could be wrong. So every result named the node that it was copied from, and the vote had rules for such pairs.

## What was done

`peers/blobs` fetches anything by its digest, in slices, from any holder, and checks it. It owns nothing: a blob can be fetched for as long as some part of the node keeps it.
A checkpoint is a manifest of digests, which is a blob too. A unit moves by a snapshot that two copies have made alike, so the rules for copied pairs are gone.

| also considered | why not |
|---|---|
| Blocks and cuts by digest | A cut names blocks by number, and they are asked of all holders at once, since reports wait for them. |
| Repair by digest | It asks for ranges of a disk, whose contents the asker does not know. |
| Snapshots on request, at a tick that the taker names | One more round trip, and a second mechanism beside the one that a standby needs. |

## What went wrong

**Units that start a few ticks behind never joined the others on a busy node.** Each group is stepped as soon as its last step ends, so two groups keep their distance, and each costs a job in every tick.
Moves by snapshot make many groups. At 90% load, one simulated run in 20 then had a node 1.7 s behind when another was killed. A group now waits for one behind it, if that has under 20 ms of work left.

**A slow node's tiles stalled when it let go of a lane.** The others took 200 ms to learn that it needed that lane's output. A node now says beforehand which units it may let go of.

**On three nodes with narrow links, a node that returned took up to 13.7 s.** Its first tiles came before its last lanes, and drew those lanes' outputs over the link. So did its publisher, for all ticks since the checkpoint. Now the lanes come first, and the publisher waits for a fresh checkpoint.

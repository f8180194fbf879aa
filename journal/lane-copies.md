# How many copies of a lane, and whether to wait for both

**Problem.** A lane must go on when its machine fails. Each further copy costs the lane's CPU again,
and a standby costs nothing until it is needed.

## One, two or three

`lane_copies` is a setting, so all three are the same code. With 1, the standby is whichever node the
placement picks once the owner has been silent for 1.5 s; it loads the newest checkpoint and computes
up to 4 s forward. With 3, on three nodes, every node computes everything.

`bench/live_cluster.py --lane-copies N [--kill]` on `peak-corridor`, three nodes, commit 255e57a, on
an otherwise idle 32-core machine. The three ran side by side on the same traffic, on three new seeds
without a fault (25 s) and three with each node killed in turn (60 s).

| copies | cores, no fault | worst 5 s through kills | p99 age through kills | maximum age |
|---|---|---|---|---|
| 1 | 0.91, 0.94, 1.17 | 86.6, 85.1, 86.8% | 1,854, 1,862, 1,795 ms | 2,219 ms: breaks the promise |
| 2 | 1.02, 1.06, 1.30 | 99.84, 99.78, 99.31% | 149, 171, 152 ms | 586 ms |
| 3 | 1.14, 1.19, 1.45 | 99.87, 99.71, 99.30% | 161, 143, 140 ms | 586 ms |

A copy costs 0.12 core, an eighth of the whole, which is less than we guessed: at this load most CPU
goes on sockets, syncs and etcd. The third copy buys nothing that a controller could see. The standby
is slow mostly because of the 1.5 s, and that cannot be much shorter, or a lost TCP packet (200 ms)
would move lanes. **Two is the default.** The maximum of 586 ms is the engine waiting for a reply, and
is the same with no fault.

## First copy, or both

The starting design published whichever copy came first, and compared the second afterwards. A node
with bad memory would then put wrong reports on the feed, and the three publishers, each taking a
different first copy, would disagree on `seq` for ever after. So a publisher waits for both copies,
and for a third node if they differ. The simulation's planted bug `publish_a_lane_without_comparing`
was the starting design at first. Now that a publisher needs every node's outputs anyway, it compares no digests.

Waiting costs the slower copy's time. In the runs above, p50 age was 84.7, 83.9 and 88.8 ms with one
copy and 86.1, 85.5 and 89.8 ms with two: about 1.5 ms. A dead node adds 60 ms to each tick for the
300 ms in which it is still expected.

## When no two agree

Seed 817 of the simulation spoiled one lane's result on two machines in the same tick. Both added the same
byte, and so outvoted the sound one, which no vote of three can prevent. With a different byte for each machine,
all three differed. So did any two with the third node down. Reports then waited for a majority that could not come,
because a publisher kept each node's first result.

| option | verdict |
|---|---|
| Skip the lane's tick in a cut, as after a crash. | It also mends a fault that repeats. But results from before the skip are still on their way, and would have to be told from those after it. Not built. |
| Start everything on the node again from its checkpoint. | The publisher forgets the dispute, and takes the first lone result, which may be the wrong one. |
| Compute the lanes again, and let a node revise a result that no other shares. | Chosen (956a912). Nothing is published until two agree. |

A node does so after 3 s, and waits 3 s longer each further time, so that a slow third opinion is not cut
short for ever. If the two then agree, the log does not say which was wrong. A fault that repeats on a cluster
with no third node still stops the reports.

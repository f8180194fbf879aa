# A report that would be late is not published

**Problem.** A tick's reports follow from the cuts, and `seq` has no gaps. So once a tick was cut, its reports came out however long it took to compute.
A cut lowers its limit on age when a queue shows, and sheds whole ticks from 700 ms on. But some 14 to 28 ticks are cut before that, and any stall of over a second made them late.
Several known bugs had this one cause: [a lagging third copy](bugs/third-copy-seconds-behind.md), a large cluster that loses most of its cores, and [deep overloads](bugs/deep-overload.md).
Each had been met by noticing its own kind of trouble sooner.

| option | verdict |
|---|---|
| The feed drops late reports. | `seq` would have gaps, consumers would differ, and replay would not match. |
| A tick is published only once a later cut names it as computed. | No report is ever late for want of computing, but every report waits 50 to 100 ms more. |
| A later cut voids the whole tick. | Most of its reports are 300 ms and more younger than its oldest, and would still be in time. It also lengthens the silence. |
| **A later cut lowers the tick's limit on age.** | Below. It costs nothing until a report is 1.25 s old. |

## The design

A publisher that has a tick's input looks at its oldest report, if the tick has waited 350 ms. If that is 1.25 s old, it *holds* the tick: its heartbeat says that it has never begun it, and will not for the next two cuts.
A proposer that counts two holds *rules*: that tick and all after it keep only the reports that are under 1 s old by then.

The ruling is a list of `Skip`s, whose stage gives the limit in steps of 25 ms. So no layout changed, and replay, archives, restores and upgrades already look ahead for it.

**Why no tick gets two contents.** It takes two publishers to publish, and two of the three have promised.

| danger | what prevents it |
|---|---|
| The third had begun. | Nobody seconds it. It starts again from the checkpoint when the ruling is settled. Holds are not made or counted if it is known to have begun, so that is rare. |
| A cut counts a hold that has ended. | A hold names the last cut that may count it, and lasts until that one is settled. A ruling ends it sooner, so it is not counted after one. |
| A holder restarts, and forgets. | A node that has started publishes nothing new for ten cuts, which is the longest hold. After a new epoch no ruling can come, so a cold start does not wait. |
| It had begun the tick before it restarted. | It holds only ticks from 40 after it was first live. |
| A vote has passed on, so four nodes have published. | No ruling covers a tick from before the newest settings, or the 40 after them. |

**Wrong guesses.** I first measured lateness by the newest cut's time, which survives a restart. That misses the ticks that wait for consensus itself, since no newer cut exists then.
And I first let a hold stand for eight cuts. But ages creep up to the threshold tick by tick, so one publisher often begins just as another holds, and that hold would itself have made the tick late.

Nor did I expect a ruling to cause the next. Between sites 80 ms apart, with every link 780 ms late and a node that flaps, a hold delayed the following ticks enough to make them overdue. Reports of 40 runs:

| a tick is held when a report is | in time | late |
|---|---|---|
| never | 1,466 | 18 |
| 1.25 s old | 819 | 8 |
| 1.4 s old | 1,061 | 34 |

So a wait of six round trips is not counted, and that known bug stays.

## Results

| simulation | before | after |
|---|---|---|
| every node stalls for 2 s | the ticks that were cut meanwhile are late | no late report in 36 runs, on 1, 3 and 5 nodes |
| a fivefold overload amid a backlog | up to 1.75 s old | none late in 40 seeds |
| the costed nation is left 35% of its cores | ticks wait 3.5 s and more | none late in 20 seeds; 3.5 to 5.1 s of silence |

## What it does not mend

- A stall between a publisher's start and its second's answer. It is a few milliseconds of a tick on sound machines, and half a second on real nodes with a third of their cores or less, which gave late reports in three such runs of seven.
- The ticks from before a stop that took a new epoch, or a restart of two voters.
- Silence. The delivered share is the same, since a late report never counted.

## A tick that one publisher has begun

Traces of starved nodes at full size showed how reports were still late. In each run they were all of one tick.

| cause | mend |
|---|---|
| One publisher began in time. The others came to it 0.9 s later, and seconded it, since no hold was made on a tick that was known to be begun. | Once a tick has waited 900 ms, two others hold it all the same. One that is at most eight ticks short of it joins the other's hold. The first then starts again from the checkpoint. |
| Two began with a report 1.2 s old, and their digests took 0.6 s. | On starved nodes the threshold and the ruling are earlier by the wait for the newest cut, beyond 150 ms, and by 400 ms at most. |
| In the simulation, a node that had been paused learnt an old cut first. That set its tick time back, so nothing seemed overdue. | Lateness goes by the time that it had before, for 500 ms. |

A fixed 350 ms on starved nodes was tried first. It withheld reports that would have been in time, and a fivefold overload then had 2.0 s of silence.

Two publishers that have both begun a tick, and then stall, still give late reports. Nothing can call that back.

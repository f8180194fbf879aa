# What times the stations is kept, and a cold engine is let in gradually

## Problem

At 5040e8bf, `nation-attacked` gave no report in 70 s on two centres of three machines, and 0 and 5% on two of six. Traces showed the calibrator's one thread 10 to 20 s behind, while 96% of the traffic was put off and half of the cores idled.

`wam solve`, thinning its input as gateways would, showed why. This is one copy of the engine, in cores. Steady, the three stages take 0.2, 1.0 and 0.7.

| input | calibrator, from 4 s | lanes, worst second | tiles, worst second |
|---|---|---|---|
| all, from a cold start | 0.2; 1.6 in the first second | **13.9** | **5.0** |
| 4% from 1 to 14 s, as 0.6.0 did | **0.4 to 0.7** | 15.9 | **4.6, when it ends** |
| the same, but the calibrator's sample is kept | 0.2 | 15.0 | 4.2 |
| the sample and 4% for 2 s, then all | 0.2 | 2.3 | 7.9 |
| the same, then rising evenly for 6 s | 0.2 | **1.1** | **1.2** |

So a cold start is a tenfold overload, in ticks that are cut before any lag shows. Shedding then took away the sample that times GNSS stations, which made the calibrator dearer, and its end was a second cold start for the tiles.

## The sample

Gateways keep it wherever a station is `gnss` or `free`. By itself that took the worst 5 s of a quarter of `nation-attacked`, on three single cores, from 81.7 to 96.9%, and from 90.1 to 96.1%.

| which sample | verdict |
|---|---|
| The network's own, as in the prototype | In a network of 100 stations that is nearly all of Mode S, so little could be put off. |
| Always the large networks' one frame in 16 (kept) | It is part of every smaller network's, and needs no knowledge of the network. |

That also settles agents that thin. They send the sample unasked, so the order is unchanged, and agents of 0.6.0 read it as before. The price is 2.5% of the traffic on full links, also where beacons time every station.

## The ramp

The prototype began a fixed ramp whenever cuts had held no blocks for 1.5 s. With the sample and a new rule for the share, it took that quarter from 89.8 to 98.3%, and from 93.4 to 98.6%. But it would miss a network that returns beside
one station that never left, and the end of an overload. It would also silence a small network, or a large one after an outage of 2 s, which leaves the engine warm.

So two figures follow what the engine has lately had, in stations' worth: one for the clocks, and one for the tracks. They rise at a fifth of the stations heard each second, and fall at a tenth. The share may not pass the second.

- **They aim at twice what comes.** Otherwise the dip as a gateway is lost, or any mild overload, would be followed by a ramp. Half of the replies keep nearly every track up.
- **They count stations, not receptions.** Agents that thin would hide the rate, and its return would pass for a cold start.
- **They travel in heartbeats,** so that a voter that has just started does not take the cluster for cold. In the cut they would be simpler, but part of the recording's format for good.
- An edit needs no rule of its own. Stations that it adds or enables are simply more stations heard, and the rest keep their clocks.

## On separate machines

The first run of `nation-attacked` with both changes did not collapse: 97.9% on two centres of six, and 97.6% on two of three. But its worst 5 s were the first that are scored, 88 and 79%.
The old window took the ramp for an overload of its own, and reopened by 12% a second, so the ramp lasted 20 s. [The new rule](one-rule.md) ended that.

The ramp also left five seconds of all traffic with the agents, to be sent again while the service had only just begun. Nothing is short of storage then, so gateways now save what is left out at once, as backlog.
The pieces that the engine gets are then stored twice, which is about a third more for those 7.5 s.

## Stations that stayed

An independent tester (a model) had 236 stations return beside an airport's 24, and the airport had no report for 1.7 s (`returning_stations_silence_the_rest.py`). The ramp knew only how many stations were heard.
Gateways now take the stations that were usable before it whole, and an engine that was serving is not stopped for the clocks' head start.
With no tick shed at all, the costed simulation was silent for 1.2 s even so: the first two ticks hold all the newcomers' traffic, at ten times the cost. So those two are still shed.

## As fast as there is room

The target's worst 5 s were then 11 to 16 s, while the corridor's Mode A/C aircraft were still being found, and half of the cores had idled through the ramp. The engine had also changed: cold, it costs 2.5 times the steady load, and no longer ten.

One copy of the engine on 22 s of `nation-attacked`, seed 11, thinned as gateways would. One run each, on a busy machine, so the costs are rough. Rows differ by about 0.05 point from chance alone.

| input | worst 5 s, %: all, Mode A/C | lanes and tiles in the first 5 s, core-seconds |
|---|---|---|
| all, from the start | 99.29, 93.7 | 7.8 |
| nothing for 2.5 s, whole at 7.5 s, no surplus until 8.5 s, as before | **99.03**, 91.4 | 2.0 |
| the same, with the surplus | 99.02, 91.5 | 1.9 |
| nothing for 2 s, whole at 4.5 s with no surplus | 99.18, 92.7 | 2.9 |
| the same, with the surplus (kept) | **99.25**, 93.4 | 2.8 |
| 4% for 2 s, whole at 3.6 s | 99.25, 93.4 | 5.6 |
| 4% for 1.5 s, whole at 3.1 s | 99.19, 92.8 | 4.8 |
| no head start, whole at 1.6 s | 99.20, 92.9 | 7.7 |
| no head start, whole at 3 s | 99.26, 93.5 | 6.3 |

So being whole by 4.5 s wins back nearly all that the ramp cost, and nothing before the first fit, at 2 s, is of use. Deleting the ramp would gain no more, and would leave slow machines a burst that only shedding ends.

- The share now rises twice as fast while no queue stands. With a queue it rises as before, unless the rule for overload holds it lower.
- The ramp no longer sheds the surplus of its own accord, and the verdict does not count its head start as an overload.
- **My first form overshot.** It computed the 4% of the head start, and let the share grow in proportion to itself, as a congestion window does. On six separate machines all were short of processors at 4 to 5 s, the share fell back to 4%, and a report was 1,126 ms old.
  Tiles pay for new aircraft a second or two after they are let in, so the queue shows too late for such growth. The table had said so: the same delivery, at twice the cost.
- On three slow machines the even form still met a queue of 860 ms at 3.5 s, and was whole at 8 s.
- Whether a cut put traffic off only for the ramp was judged by a margin of ten points, which took every overload at the least share for a ramp. It is now noted as the cut is seen.

The change shifted the seeds of `AThirdCopyShortOfCores`, and one had 1.64 s of silence. So had one of 30 new seeds. The lagging node had just begun a job of eight old ticks, and its rescue waited behind that.
Letting go of every unit that is 1 s behind made it worse: 6 of 36. A job now ends at 40 ms of work, and the longest silence of the 36 is 0.96 s.

## The burst was a wait for stations

On separate machines, ticks still waited over 500 ms from 3 to 4.5 s, with half of the traffic. That gave nearly all reports over 750 ms old. The plan was a more careful ramp.
But the engine alone, thinned in the same way, had no such burst. The difference was that a cluster runs for a while before its stations come.

[The garbling meter](choosing-leftovers.md) counted that silence as time. So it took a nation for a quiet network, and pooled every station's leftovers until its counts had caught up. It now counts time only as far as the stations were heard in it.

One copy of the engine on `nation-attacked`, seed 7, one run each. All but the first follow 8 s of empty ticks. Cores are of the dearest half second.

| meter | whole at | tiles, cores | lanes and tiles | worst 5 s from 10 to 16 s, %: all, Mode A/C |
|---|---|---|---|---|
| old, with no wait for stations | 4.5 s | 0.8 | 1.6 | 99.61, 95.4 |
| old | 4.5 s | **2.7** | 3.4 | 99.55, 94.9 |
| old | 7 s | **3.5** | 3.9 | 99.51, 94.4 |
| new | 4.5 s | 0.8 | 1.4 | 99.63, 95.6 |
| new (kept) | 6 s | 0.7 | 1.2 | 99.63, 95.8 |
| new | 7 s | 0.7 | 1.2 | 99.53, 94.6 |

So a slower ramp alone would have made it worse. The costed simulation could not have shown it, since its costs were measured with no such wait.

- **A step that followed an empty tick got one thread,** since threads went by the last step's work, and thinned ticks are full and empty by turns. One such step took 410 ms. They now go by a peak that halves with each step. This was not measured by itself.
- **The ramp has one pace again,** 25 points a second. I first lowered the further rise for room to 7 points, but under a point a tick is lost to rounding. The rule for overload alone now holds the share lower.

One real node at full size on three cores, one run each:

| | longest wait in the ramp, ms | oldest report | worst 5 s, % |
|---|---|---|---|
| before | 1,578 | 1,169, with whole ticks shed | 98.3 |
| the meter and the threads | 295 | 633 | 99.2 |
| whole at 5.9 s too, with slightly cheaper tiles; two runs, by the feed | 123; 100 | 478; 478 | 99.3; 99.0 |

## What still happens on separate machines

The ramp is meant to save what it leaves out. In all six traces that I read, of five runs, most gateways did not. The stations' first uploads come late and then at twice the rate, and from about 0.7 s gateways seal only what thinning agents would send.
Three of the traces show links taken for full just then. For the others I suspect one sender's choke. Thinning lasts as long as any traffic is put off.
So 4 to 5 s of traffic come as backlog from 8 s on, and a cluster that sheds its surplus throughout never drains it. I left that, since saving it all would load the ramp's dearest seconds, which only separate machines could judge.

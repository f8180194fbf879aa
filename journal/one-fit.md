# One fit in place of the learners

**The problem.** Of 1,000 new odd networks, 0.4.0 had 21 with a class over 150 m. A review (by a model) traced most to a wrong survey that the sampled replies showed plainly. Eight files wrote or wiped a
station's bias, each absorbed a fault before another tested it, and doubt never reached a report. Two rounds of special rules had not closed it.

**The choice.** One fit for each region, made from stored paths and replies, that weighs every single fault ([integrity](../docs/calibration.md)). The clock code stays, since no failure was traced to it.
The learners are at 5c9731b; [survey-errors](survey-errors.md), [biases-together](biases-together.md) and [integrity](integrity.md) have their trials.

## What each step gained

The 91 draws of `bench/odd_networks.py --known`. They were chosen for failing, so they show a direction and not a rate.

| | draws that miss | wrong reports | delivered |
|---|---|---|---|
| 0.4.0 | 81 | 6,089 | 73.1% |
| The first fit, with no gate | 28 | 1,016 | 81.5% |
| With the gate, and the rules for taxiing aircraft and for misfits | 16 | 617 | 78.7% |

On 200 new draws from 10000001, which have mid-run faults, d00745e5's fit with the first gate missed 2 where 0.4.0 missed 12. It delivered 92.5% for 93.7%.
On seed 77 of `peak`, with no gate, the horizontal p95 went from 6.7 to 7.0 m and the 3-D one from 22 to 25 m. The fit keeps about 130 replies a station, and the learners had no such limit.

## Designs weighed on paper, and not built

- **A steady time of its own,** by a second graph fit that undoes what the clock code learns of paths. It is not needed: once every loop of paths is closed the clocks stand still. So the store only watches each path's mean, and forgets when one moves.
- **Replies that carry each path's reading.** They need no common time, but double the rows, and cannot test a tie through stations that did not hear the reply.
- **Faults with a profile in time.** A ramp needs many. Old replies tell little once something is known to have changed, so a change drops them, and the standing faults do the rest.
- **Replies from the lanes.** The review measured half as many failures on hard networks with them. It needs a path from lanes back to every node's calibration, which failover and replay lack. It is the next step.

## What failed

| tried | what happened | now |
|---|---|---|
| Refitting a large region whenever any candidate had even odds | Small echoes always do. `peak` took 19 s of processor time for 5, and `bad-weather` 62. | The interval goes by size, and a quick solve of each new reply brings a fit forward. With cheaper echo candidates: 10 and 20 s. |
| One wild measurement in a reply | A parked aircraft's two echoes were taken for two cables. | Any number may be wild. Replies with like arrival times count as one, since echoes scatter their fixes. |
| A false altitude as scatter only | Scatter pays for every reply, so a wrong survey of the middle station won. | A constant offset competes too. |
| Linear odds alone | A height in feet acts on a low path by its square, and seemed to have no evidence for it. | The absence of a place is fitted in full. |
| No prior for a station with no path yet | Its variance of (100 km)² took `ordinary-day` from 99 to 88%. | It is held like a tie by aircraft. |
| Reflectors of two sectors only | All of 8 maps with heavy multipath and 8 aircraft had a sound station named. | Four sectors too, and naming needs many directions: 2 of those 8. The two changes were not measured apart. |
| Replies that lapse after 30 minutes | A misplaced beacon would lose its correction in a quiet night, as in [an earlier attempt](bugs/one-aircraft-stops-the-night.md). | The last 120 stay. |

**Wrong guess.** That the linear odds would find a gross fault by themselves. Replies that misfit lose their weight, so each adds only some 4 to the log odds, and scatter, which is weighed exactly, wins. Hence the trials in full.

**Tests that were eased.** A step of 90 ns in dense traffic is followed in 20 s, and was in 2. The tests of few stations judge the horizontal error of the fixes that pass the gate,
where they judged the 3-D error of all, at the true height. A bias that no traffic upholds now stays, so that test went.

**Draw 9310633** had 42 wrong reports, where 0.4.0 had 5. Only aircraft tie its cells, and the fit leaves such ties free. Holding a station whose replies across parts misfit twice in a row left 39 (commit 1ab6c6cc).
The cause was in [the ties themselves](traffic-ties.md#three-islands-or-more).

**Cost.** The fit doubles the processor time of a minute of `peak`, most of it in the first 20 s and none of it in a tick. A replay that runs faster than real time waits for it.

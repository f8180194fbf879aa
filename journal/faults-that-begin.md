# Weighing a fault that has just begun

**The problem.** Eight of the nine misses among 1,000 odd networks had a fault that began in mid-run. I logged each fit's story and its likeliest candidates beside the wrong reports.
Mostly the replies showed the fault, and the test for its onset asked the wrong question:

| what it assumed | what happens | seen in |
|---|---|---|
| Only the clocks of the site's own paths move. An echo that begins on a path needs no candidate. | The graph of paths is often nearly a tree. A change at a station that alone joins two cells moves every clock beyond it. Sound stations were then blamed, one after another. | 11000814, 11000576 |
| Older replies hold the unknowns still. | With few replies the biases, the air and the weather take up a slow change. The test then finds little misfit, and is sure of it. | 11000506, 11000642 |
| It began 4, 16, 64 or 256 s ago. | Sound replies in that span keep their weight, while faulty ones lose theirs. A step was not seen until it filled the span. | 11000814 |
| A site jumps. | It creeps. A step finds about half of the present distance. | 11000642, 11000506 |

**The choice.** The clocks' shifts come from least squares over the graph of paths. The unknowns are eliminated as for a standing fault. Spans double from 1 to 1,024 s, and a place changes as a ramp.
[The first design](one-fit.md) left ramps out as needing many profiles. One for each span is enough.

## What each step gained

The nine draws and 10000104, all tuned on. Each row has those above it.

| | miss | wrong reports | delivered |
|---|---|---|---|
| Before | 8 | 774 | 71.3% |
| Shifts through the graph, and unknowns eliminated (not measured apart) | 8 | 342 | 72.4% |
| Spans that double | 7 | 231 | 73.1% |
| Ramps | 7 | 123 | 75.2% |
| Ten times the prior, 3% of a standing fault's for each span | 4 | 98 | 75.3% |
| Only onsets with a log likelihood ratio of 1 or more (chosen) | 6 | 108 | 75.6% |

The higher prior without ramps or finer spans left 237. It is set by these trials, and not by any record of real faults.
By itself it made every site's onset a threat to every fix, and 40 s of `peak` took 32 s of processor time for 16. With the last row it takes 14.9 for 13.9, in another pair of single runs.
That row gives back 11000234 and 11000406, each with three wrong reports. Threats that are cheaper to weigh would win them again. The variants are at commit 3b95e2ef.

## On draws that were not tuned on

| | miss | wrong reports | delivered |
|---|---|---|---|
| 100 from 12000001 | 3, now 2 | 339, now 185 | 92.46%, now 92.45% |
| The next 100 with a mid-run fault, under 20 stations and at most 600 s | 8, now 5 | 343, now 163 | 91.20%, now 91.30% |
| The 104 that were then known, with the ten above | 12, now 10 | 837, now 171 | 77.22%, now 77.71% |

I traced 12000077 of the first row before the prior was fixed. No draw that passed now misses. `ordinary-day` on seed 7101 delivers the same, and takes 50 s of processor time for 43.

**Wrong guess.** Most wrong reports had a deviation just under the limit of 50 m, so I suspected that tracks took in too much of the fixes in doubt. Most went with no change to the gate or the tracks.

## An altitude that turns false

In 9310678 an altitude was right for a minute and then 1,100 m off, and nine reports in a row were some 400 m off. It took two flaws together:

- **Only sites had onsets.** A standing false altitude had to pay for every earlier sound reply, so it stayed at 7%, and a change at a station won. Now an aircraft has onsets too, and one drops only its own older replies.
- **A fix in doubt acquitted the altitude.** The track had disbelieved it for a minute. The station was then "corrected" to suit it, and three fixes cleared it, though the gate had each in doubt.
  An altitude in doubt is now checked with the error that the gate gives the timing's height.

| | wrong reports | delivered |
|---|---|---|
| Before | 9 | 92.2% |
| Onsets alone | 0 | 98.1% |
| No acquittal alone | 0 | 91.2% |

**Wrong guess.** That the altitude's fault had to become a threat at the gate. The track knew more than the fit did.
The test is `OddNetworks.AnAltitudeThatTurnsFalseSpoilsNoReport`. Where it is the only aircraft, the sites are untested again, as before.

[What is left](bugs/odd-networks.md).

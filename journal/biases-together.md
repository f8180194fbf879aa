# Learning biases one at a time, or together

**Problem.** On `bad-weather` seed 9007, fixes in one region were 10 to 18 m off for the whole run, and only
88.8% of all reports lay inside their 95% ellipse. An earlier search had found no cause.

## The cause

I had four suspects: the air, echoes towards aircraft, the height map and the stations' biases. Against the
truth, I fitted one error to each station over windows of 6 s, and drew them on the map. Some thirty stations
in the south were all 100 ns early. Between them and the rest was not a step but a slope, and from 10 s to 60 s
it did not shrink: the errors' standard deviation went from 32 to 38 ns, while calibration stated 15 and then 8.

Half of that scenario's stations have a standing echo of up to 150 ns in one direction, and beacons are heard
through it too. So a step of that size arises wherever few paths join two regions. It is too small for
the regional solve, which wants most replies to misfit. Each station's own filter then moves it towards its neighbours,
which turns the step into a slope. A fix absorbs nearly all of a slope by moving, so little is left in any
residual to learn from. This is the known weakness of relaxation: it removes rough errors and keeps smooth ones.

## Options

All fit every bias at once, from the same sampled replies, with each reply's position eliminated. The figures
are the horizontal p95 in metres. The mean is over ten runs: three of our simulator's and seven of the second
generator's.

| | seed 9007 | in the ellipse | mean of ten |
|---|---|---|---|
| each station alone | 14.4 | 88.8% | 10.57 |
| the joint fit on top of those filters | 9.3 | 98.0% | 9.82 |
| **the joint fit in their place, unless a station's bias is in doubt** | **9.0** | **98.5%** | **9.70** |
| the same, with paths trusted to 9 ns, or to 30, and not 15 | 9.1, 9.2 | | 9.77, 9.85 |
| the same, with four times the memory | 9.4 | | 9.83 |
| the same, with 20 iterations and not 60 | 9.0 | | 9.72 |

On top of the filters, each residual was used twice. They still act for a station whose bias has jumped,
which a fit with a long memory would follow too slowly.

A dense filter had been [ruled out](survey-errors.md) at 150,000 operations a reply. In information form the
matrix is as sparse as the pairs of stations that hear one aircraft, so a reply costs some 500, and conjugate
gradients solve it once a second. The prior is the graph of beacon paths itself, so a region behind one
bridge is free to move, and a well tied one is not.

I feared that weakly seen slopes would follow other errors, such as the height map's. Giving heights a fifth of
their weight changed nothing (9.74), and with perfect beacons the error rose only from 4.3 to 4.4 m.
`clock-faults`, which I had not aimed at, gained too: its worst seed of ten went from 93.1% to 95.8% in the ellipse.

# A fivefold overload gave late reports and silence (N19, N33)

**Found by.** The test `Overload/SlowProcessors`.

**How it showed.** In the simulation, 1.9 s of silence and a report 1.7 s old as the overload began. While it lasted, whole ticks were shed every few seconds.

**Cause.** It took 250 ms to see starvation and to put traffic off, and all that came meanwhile had to be computed at a fifth of the pace.
Later the share kept rising while the lag grew, and fell too little, since the ticks as such were half the work.

**Fix.** A gateway puts traffic off by itself while ticks pile up and its thread has been kept waiting for the last 100 ms. That has no memory, so a false alarm is cheap.
The share rises only while the lag does not grow, and a fall counts the ticks' own work.

| 20 seeds at five times | oldest report | runs with a late one | reports |
|---|---|---|---|
| before | 2.1 s | 18 | 34 to 39 |
| after | 1.2 s | 0 | 35 to 39 |

**Tests.** `Shedder.ALastingOverloadGivesReportsInEveryTick`, at five times with its first limits, and `Overload.OfFiveTimesGivesNoLateReportWheneverItBegins`.

**Cost.** Fewer reports while an overload lasts. This is `bench/overload.py --scenario peak-corridor --times 3`, seeds 7311 and 7312, with six cores of a quiet machine for each run. No report was late in any.

| | runs | reports kept, mean and range | processor time that the nodes got |
|---|---|---|---|
| 0.3.0 | 30 | 74%, 64 to 81 | 39% |
| with the fix | 6 | 65%, 56 to 71 | 34% |
| without the gateway's part | 6 | 69%, 61 to 73 | 35% |
| without counting the ticks' own work | 6 | 74%, 68 to 78 | 37% |
| with a share that rises while the lag grows | 6 | 81%, 76 to 86 | 38% |

On a busy machine three runs had kept about a third, against a half before. So most of the cost is from ending the rise as the lag grows, probably because a real lag flickers by a whole tick.
That rule stays, because it is what keeps four and five times from shedding whole ticks: without it 19 of 31 loads from two to five times did so in the model, or waited over 700 ms.
Eight smoother measures of growth were tried there, and each failed one of the `Shedder` tests.

**Still open.** Ticks that are not shed now come at most 1.15 s apart. But the tiny world then has under two reports a second, and in 9 of the 20 runs (19 before) two were 1.5 to 1.9 s apart.
Acting a tick sooner did not close that. `KnownBug.AFivefoldOverloadLeavesGapsInTheReportsOfAFewAircraft`.

A gateway that takes backlog does not act early, because backlog makes the same short lags: when it did, fresh traffic was put off and the backlog drained too slowly.
Stopping the backlog at those signs was too slow as well.

Reports that such a stall makes late are [now withheld](../overdue-ticks.md). The silence remains: `KnownBug.ANationThatSuddenlyLosesMostOfItsCoresIsSilentForSeconds`.

# Catching up under load puts traffic off (N23, N28)

**Found by.** The independent check of 0.3.0, on a continent.

**How it showed.** A voter's kill during a retirement gave 97.3% in the worst 5 s and reports 1.3 s old, and retirements took 99 and 199 s. A cold start put traffic off, with reports 1.1 s old.

**Cause.** Both are work on top of the fresh traffic, and the cluster answers them as any overload. This is from the simulation; the continent was not run again.

| load | event | runs that put traffic off | oldest report | retired after |
|---|---|---|---|---|
| 70%, five nodes | a retirement and a kill | 0 of 12 | 448 ms | 16 to 21 s |
| 90% | a kill | 0 of 2 | 306 ms | |
| 90% | a retirement and a kill | 2 of 4 | 412 ms | 18 to 30 s |
| 50%, three nodes | a cold start, which computes up to 16 s again | 8 of 8, until 3 to 5 s after it | 308 ms of the new ticks | |

Repair yields to reports for up to 30 s at a time while traffic is put off, which would explain the slow retirements. No run of the simulation took minutes.

**A cold start** no longer counts the ticks that it computes again as overload. Putting traffic off had shortened that wait, so the voters now also take turns to save checkpoints, which halves it instead.
Over 16 seeds at half load the longest silence fell from 4.9 to 3.2 s, and the mean from 2.6 to 2.3 s (`Overload.AColdStartUnderLoadPutsNoTrafficOff`).

**A retirement at 90% load** was put down to the taking over of units, and that guess was wrong. A trace showed all nodes falling behind together, also those that took over nothing.
Up to twice the usual receptions were sealed in that quarter second. A change of members changes most stations' preferences, and each agent then sent its new gateway all that was unacknowledged, and everything to both until a receipt came.

| each row includes those above it | runs of 20 whose cuts put traffic off |
|---|---|
| [moves by snapshot](../fetching-by-digest.md) | 19 |
| units that are behind join the others | 8 |
| a better gateway is tried with one upload, and one that is leaving is kept until it has answered | 2, for one tick each |
| cuts leave a single burst of under 200 ms to the gateways | 0; and 1 of 20 new seeds, for 3 ticks |

What remains is what a dead gateway had sealed and not acknowledged, which comes again. Gateways then put off about 100 ms of traffic by themselves, as they do now and then at that load with no fault.
The tests are `LoadedCluster.AKillDuringARetirementPutsNoTrafficOff` and `Overload.ARetirementEndsWhileItLasts`.

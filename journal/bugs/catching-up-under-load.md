# Open: catching up under load puts traffic off (N23, N28)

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

**State.** Left as it is. No report was late, and all that is put off is saved afterwards. At a cold start it helps: where nothing was put off, reports came after 6.8 s and not 3.6.

**Tests.** `KnownBug.AKillDuringARetirementPutsTrafficOffOnALoadedCluster`, `KnownBug.AColdStartUnderLoadPutsTrafficOff`.

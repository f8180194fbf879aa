# Which reports are the oldest

**Problem.** The target allows no report over 750 ms old. A run had one of 832 ms, though no tick waited over 304.

Age at the tick, in ms, before any wait to be published. `nation-attacked`, after its first 10 s.

| | Mode S: p50, p99, oldest | Mode A/C |
|---|---|---|
| the engine alone, ticks of 25 ms, 60 s of seed 7 | 43, 210, 319 | 99, 117, 438 |
| three nodes on a busy machine, 4 s of seed 5, two runs | 112 and 125; 298 and 311; 445 and 609 | 204 and 219; 299 and 417; 382 and 554 |

- **Mode S.** The slowest 1% fit the scenario's stalls of a backhaul, which last up to 300 ms. No newer reply exists then.
- **Mode A/C.** The oldest are all in the corridor. A search of the pool goes back over old replies, and could report one that is 450 ms older than usual. In a cluster, [the corridor's tile](late-tiles.md) is also up to eight ticks late.
- A cluster adds 70 ms to both, for uploads and ticks of 50 ms. The far centre adds its 60 ms.

So a report of the corridor could be 750 ms old with no tick waiting at all. The mends are a lower allowance for the search, which touches 9 reports in 24,000, and smaller bursts in that tile.
The allowance is now 200 ms, and also ends the wait of a report that is held for a crossing. The search's own old finds no longer raise what is usual, unless they are too old time after time.

| Mode A/C in the first 20 s: the oldest, ms; reports over 300 ms | `nation-attacked` | four seeds of `three-corridors` |
|---|---|---|
| before | 401; 5 | 485; 82 |
| 200 ms | 337; 1 | 379; 19 |
| and only plots say what is usual, which loses a crowd on slow links | 289; 0 | 297; 0 |
| **and finds that are too old** | 288; 0 | 382; 5 |

Delivery is the same. The rows differ in the budget of the blind search too. Over 70 s of `nation-attacked`, with other changes, the oldest is 321 ms.

**One source is left.** A Mode A/C reply that fills a Mode S aircraft's slot [waits up to 700 ms](bugs/wingman-stands-in.md) for a sign of life. On seed 7, `rare-aircraft` had four such reports, of 620 to 710 ms, and `nation-attacked` none.
A wait of 300 ms removed them at no cost on four loads. But one of the links' delay and 250 ms lost 0.09 and 0.94 point of Mode S delivery on the second generator's `corridor_half` and `dense_radio`, so it was not committed.

That run's feed was not kept. In a later one, on machines that were too slow, nearly all reports over 750 ms old up to second 46 came in the ramp, at the loss, and in an overload. Under a tenth were Mode A/C until that overload.
The oldest at the loss was 537 ms old at its tick, and then waited 515. So there the ticks' own wait is the larger cause. The feed's change of centre is neither shown nor ruled out.

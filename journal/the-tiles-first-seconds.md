# The tiles' first seconds

**Problem.** The best run of the target had 277 of its 279 late reports in seconds 3 to 6, when ticks waited for tiles. Most of that live burst was the garbling meter's, which took a cluster's wait for its stations as a quiet sky. This entry is of the burst that the engine has alone.

**Method.** The lanes' outputs were recorded, and replayed into the tiles with sampled call stacks. Builds were timed at once on one core.

| `nation-attacked` 7, ms a second | second 1 | 2 | 3 and 4 | 5 and 6 | 7 to 9 |
|---|---|---|---|---|---|
| all tiles | 246 | 657 | 817 | 454 | 390 |
| the blind search, with its looks | 0 | 142 | 146 | 75 | 31 |
| testing stamps, mostly for [makes](../src/engine/mode_ac/makes.h) | 120 | 163 | 126 | 55 | 34 |
| following sweeps | 0 | 44 | 84 | 28 | 59 |
| the gate on risk | 0 | 10 | 62 | 65 | 33 |
| tracks' looks in the pool | 0 | 18 | 113 | 47 | 45 |

The corridor's tile is only a fifth of it, and never over 170 ms a second. The rest is spread over the others.

## The blind search

It took 0.57 s of the first ten, and gave about 60 seeds. One tile spent 0.15 s and got none. Each hidden aircraft had paid for more searching, though lanes' plots or beams had shown nearly all of them.
Now such an aircraft pays little, and a track that the blind search began pays more. A tick spends a third as much at most.

| millions of units: first savings; for a hidden aircraft; for a blind find; most in a tick | tiles' first 10 s, change | missed Mode A/C slots in seconds 5 to 19: `nation-attacked`; `dense-radio`; four seeds of `three-corridors` |
|---|---|---|
| 8; 3, or 0.45 amid beams; 0; 1 | | 561; 268; 2,481 |
| no blind search | -12% | 559; 275; 2,553 |
| 4; 0.45; 3; 1 | -5% | 545; 273; 2,488 |
| **3; 0.45; 1.5; 0.33** | -7%, and -10% in a second pair | 566; 277; 2,442 |

With the lanes running too, the whole engine's first 10 s cost 0.98 times as much on `nation-attacked` and `dense-radio`, 1.00 on `three-corridors`, and **1.06 on `rare-aircraft`**. Later seconds cost 0.98 to 1.03. No wait for a rare aircraft moved beyond its tolerance.

## What failed

None of these was committed.

| trial | result |
|---|---|
| Sweeps are followed for 3 s where no crowd is known yet, not 8 | 8% less, but a fifth more slots missed on `nation-attacked`. The sweeps lapse before five hidden aircraft are reported. For 14 s, nothing was gained. |
| The makes' trials in a list, with each station's row remembered | 2% dearer. Trials share few stations, so the old filter by bits was better. |
| Wide registers for the makes' matrices | No gain. |

## What stands in the way

The first 10 s still cost about twice a steady 10 s. Proofs of makes take 0.5 s, since each tile proves its stations anew, and tiles share most of theirs. One proof for the network would save most of that. Sweeps that lead nowhere take 0.4 s.
The steady cost and the longest step are [as they were](tiles-per-pass.md): 12 to 20 ms at p99.

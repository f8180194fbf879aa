# Why tiles did not become twice as cheap

**Problem.** Tiles take 300 to 400 ms a second on `nation` and `continent`, and their longest step was 125 ms. The aim was half, and steps of 10 ms at p99 and 50 at most.

**Method.** Recorded lanes were replayed, with sampled call stacks. The machine was three times oversubscribed, so only builds that shared one core compare.

| share of tiles, routing and publisher, % | `nation-attacked` | `continent` | `three-corridors` |
|---|---|---|---|
| updates, of which the gate | 20; 8 | 34; 10 | 22; 5 |
| contests | 11 | 9 | 15 |
| looks in the pool | 15 | 9 | 35 |
| initiation; sweeps | 14; 5 | 2; under 1 | 8; 2 |
| dealing, joining, pooling, stamps, Mode S aircraft's plots and gaps | 22 | 21 | 5 |
| the publisher, of which the verdict | 8; 4 | 17; 8 | 9; 1 |

No function has over 6%. `continent` has 7,500 updates a second, of about 16 µs and 4 more for the contest, for 3,000 drafts and about 1,150 published reports.
At one update and one contest for each published report, those would take 23 ms a second, where they take 155. So they are seven times that floor, and the factor is their number.

## What changed

| side by side, ms a second, before and after | tiles, first 10 s | later | publisher | longest step: p99; most |
|---|---|---|---|---|
| `nation-attacked` | 590, 559 | 309, 302 | 35, 28 | 11.7, 9.8; 31, 25 |
| `continent` | 709, 700 | 363, 352 | 79, 61 | 6.0, 5.8; 22, 19 |
| `three-corridors` | 246, 234 | 271, 264 | 23, 9 | 32, 29; 52, 48 |
| `dense-radio` | 485, 479 | 298, 299 | 11, 9 | 21, 24; 52, 50 |

**So tiles gained 0 to 3%,** while they report 2 to 6% more in crowds. Two commits say a tenth, and 8% in the first 10 s. Those compared runs at different times, and were wrong. The changes were not timed apart.

| change | why |
|---|---|
| The publisher keeps shown places in cells, and rules most out by their coordinates. Its other search walks a packed list. | Each draft turned every target within 11 km into a vector, which was the square of a corridor. The second search is still over all Mode A/C targets. |
| A tick's seeds in beams are tried once for each place, and 48 at most. | The first beams over an unknown crowd took one step of 125 ms, which is now under 50. |
| Jobs divide a blind search's budget. | Each of 16 was lent all of it, and the excess was thrown away. |
| A well plotted track looks back four times a second, not eight. A tile whose pool has no news plans no looks. | Most such looks came just before a plot. |
| Each split of a make is tested from the one before. | There are up to 2,048, while stamps are untested. |

## What failed

None of these was committed.

| trial | result |
|---|---|
| Fixes that are not to be reported pass on the last one's risk, as in Mode S, for 1.2 s | The gate's share fell from 10.2 to 9%, and heights by 5 to 13%. Passes are a second apart, so most found no clearance. The [longer one](fewer-fixes.md) was not tried. |
| Averaging the arrival times of a pass's replies, for one update | Only one update in five had a partner that was near enough in time and stations. The gain was within the noise, for 3% of p95 and 1 to 5% of the heights. |
| No component without the key reception, where the others test that | An emergency beside a wingman lost reports (`CloseAircraft.AnEmergencyIsShown…`). |

## What stands in the way

Every reply that is dropped costs accuracy or timed heights, and neither has budget left. The next steps, with their estimated gains:

1. En route, weigh and draft only the fix that will be published, under a clearance of 5 s: 8 to 10% on `continent`.
2. Have lanes keep most plots of Mode S aircraft: up to 15% on `nation`.
3. Work by the pass in a crowd, as [before](crowd-search.md). Its tile is the p99.
4. Take the verdict, which is half of the publisher, off the reports' way.

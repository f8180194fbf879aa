# A Mode A/C target with no codes was lost at each change of centre

**Found by** an independent tester (a model): `codeless_target_lost_at_change_of_centre`. No release had it.

**How it showed.** Two of 110 aircraft left the joined feed for 12 to 16 s, and returned under another id. In a track's first 12 s it was up to 27 of 100.

**Cause.** To keep a stack apart, a pair needed a code in common. A first report has none, and nor has level flight with a squawk that also reads as an altitude.

**Fix.** Two targets with no third track there are paired at once if their heights rule out a stack, and otherwise after 4 s within 100 m of each other.
Every pair is judged on the two reports that are nearest in time. Before, a dead centre's last report fitted more the older it grew, until a neighbour that had been plainly elsewhere took its id.

The seeded sky has 20 lone aircraft and 20 pairs, stacked or 200 to 400 m abreast, half of them with one squawk. Each centre shows only one of a pair for up to 30 s, finds codes at its own times or never, and the first dies at 6 to 20 s.

| rule | lone aircraft renamed | ids that passed, for each 1,000 pairs | seeds |
|---|---|---|---|
| A code, or none at either centre from the same stations | 44% | 86 | 100 |
| Also a height at 20 to 1, or 4 s together | 0 | 40 | 100 |
| Judged on the reports nearest in time | 0.4% | 8.5 | 100 |
| No pairing by the same stations, and heights speak against a shared squawk | 0.4% | 0.5 | 1,000 |
| **A height at 8,000 to 1, no evidence against, two looks at each, and earlier reports kept for paired tracks too** | 1.4% | 0.08 | 2,000 |

The three ids that passed were of aircraft abreast with the same squawk and level. In the two that were traced, the survivor first found the neighbour 7 and 16 s after the dead centre's last report, which looks just like an aircraft that was lost and found again.

**Tried before.** Pairing any two with no codes, and any two that are 3 s old and have none at odds. Where one centre lacked stations, ids then passed within a stack.

**What is left.** A stack with no codes and no heights, of which each centre shows another aircraft for over 4 s, would be paired. One centre's own tracks do not keep such aircraft apart either. The seeded sky hides those for 3 s at most.

**A guess that was partly right.** This bug was blamed for the failures of `Receivers.EveryOutputOfTwoCentres`. It caused one of the three that were traced, and [the others had other causes](a-restart-of-the-feed-cost-a-slot.md).

**Tests.** `Joining.LoneTargetsKeepTheirIdsAndNeighboursNeverSwapWhateverCodesTheCentresLack`, `ATargetWithCodesAtOnlyOneCentreKeepsItsIdThroughAChangeOfCentre`, `FirstReportsWithNoCodesDoNotPairTwoOfAStack`.

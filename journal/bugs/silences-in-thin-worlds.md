# Six known silences had no test (open)

**Found by** independent testers (models), and the campaigns of odd networks. Their worlds were not kept, so each was made anew.

`PYTHONPATH=bench tests/pipeline/thin_worlds.py CASE` solves a small world as it is, and again with one trouble. Every sound world delivers 96% or more.
Each is the worst of 8 to 18 seeds, and not a usual figure. None has a wrong report.

| case | trouble | delivered | by 0.5.0 | cause | `KnownBug` test |
|---|---|---|---|---|---|
| `three-of-seven` | Three of seven stations stamp aircraft, but not beacons, 700 to 1,100 ns late. | 0% | 0% | Not traced. Ten seeds of 12 deliver over 90%. | `ThreeLateStationsOfSeven…` |
| `faulty-site` | One of six `gnss` stations is misplaced, with no beacon and four aircraft. | 12% | 90%, and 50 wrong | Not traced. | `AFaultySiteSilencesANetwork…` |
| `a-second-slow` | Every stamp is a second slow. | 16% | 100% | [Late links give the same input.](delay-before-every-agent.md) | `StampsThatAreAllASecondSlow…` |
| `swapped-ids` | Two of eight `gnss` stations send under each other's ids, with no beacon. | 28% | 17% | Not traced. | `TwoStationsUnderEachOthersIds…` |
| `four-stations` | Each reply reaches four stations. | 81% | 91% | The gate on risk. Six seeds of eight deliver over 97%. | `AircraftThatOnlyFourStationsHear…` |
| `whole-samples` | Stamps come in steps of 417 ns. | 94% | 95% | The gate on risk. 0.4.0 delivers 98%. | `StampsInWholeSamplesLose…` |

**Tried.** [Fading all evidence alike](misplaced-station-is-acquitted.md) took `faulty-site` from 8% to 12%, and 200 such worlds from 67% to 75%.

# Simulating networks as they are built

**Problem.** The simulator spread its stations out, gave each its own mast, and let the strongest always hear. Scripts made after real lists of sensors showed wrong reports and silences that 2,000 odd networks never had.

**What was added.** Shared sites, airfields and towns of sensors, hearing by chance, traffic outside the stations, and echoes with a ceiling. [The manual](../docs/simulator.md#real-builds) has the settings.

| question | choice | the other way |
|---|---|---|
| Do added receivers count towards `most_hearing`? | No. The map's own sites then hear the same bytes with them and without, which a test checks. | Twenty sensors would take all twelve turns, and the simulator itself would make more receivers worse. |
| Do they make reports due, in odd networks? | No. Five receivers on two masts can give no fix, and a share that they cannot lower shows whether they do harm. | The contract's count, which `wam score` keeps. |
| How does chance go? | Log odds are a sum of a station's part, a pair's and the level's, each with a deviation of about 1. LocaRDS's percentiles of 5, 30 and 78% ask for 1.65 in all. | One chance for all paths has no weak stations. |
| How does traffic get outside? | The map is widened once the sites stand, so a seed keeps its network. | `far_away` flies only along the edges, at cruising level. |

Four scenarios and six old draws were compared with 0.6.0, and have the same bytes.

**0.6.0 on the new draws.** `bench/odd_networks.py --seed 3000000001 --draws 150 --seconds 120`:

| built | draws | delivered | silent draws | wrong reports |
|---|---|---|---|---|
| airfield | 30 | 76.4% | 5 | 0 |
| town | 22 | 70.8% | 4 | 0 |
| chance | 58 | 78.0% | 8 | 15 |
| outside | 47 | 70.3% | 9 | 15 |
| low echo | 29 | 83.5% | 1 | 4 |
| shared sites | 68 | 78.3% | 8 | 18 |
| all | 150 | 78.6% | 19 | 20 |

Two draws miss by wrong reports, and both have shared sites: 3000000008 and 3000000122. Of 2,000 draws without these kinds, three did.

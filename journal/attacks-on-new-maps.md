# Attacks on new maps

**Problem.** One new map of `nation-attacked` had cost up to 35 points, and its mend was chosen on that map. So the engine was run on 20 more, and on 16 of `quarter-attacked`, for 90 s each.
These are single runs of `stage_bench` on a busy machine: no cluster, no lost centre, and no limit on time. They show what the engine can deliver, and not what a cluster does.

| `nation-attacked` | seeds | worst 5 s, % | fits in ms a second: 10 to 55 s; later |
|---|---|---|---|
| At the start | 61000, 61001, 61010, 61100 | 99.55, 99.63, 99.39, 99.74 | 115 to **231**; 50 to **187** |
| With [tracks that are back on course](when-spoofing-ends.md#tracks-that-are-back-on-course) | 61011 to 61013, 61101 to 61103 | 99.80, 99.66, 99.72, 99.59, 99.59, 99.54 | 72 to **175**; 33 to **332** |
| And [dragged cells](bugs/fits-go-astray-after-spoofing.md) | 61014 to 61016, and 61102 and 55001 again | 99.75, 99.70, 99.62, 99.56, 99.56 | 82 to 148; 38 to 143 |
| **Run only once all was chosen** | 62000 to 62002, 62100 to 62102, 62300 | 99.58, 99.43, 99.61, 99.76, 99.69, 99.61, 99.64 | 82 to 110; 31 to 78 |

| `quarter-attacked` | seeds | worst 5 s, % |
|---|---|---|
| At the start; the last with the first change | 61000 to 61007 | 99.78, **97.95**, 99.70, 99.81, 99.75, 99.79, 99.71, 99.83 |
| At the end | 61001 again | 99.85 |
| **Run only once all was chosen** | 62200 to 62203, 62210 to 62213 | 99.72, 99.79, 99.78, 99.84, 99.81, 99.82, 99.70, 99.89 |

**One report was over 150 m off,** counted from the cold start. In the second run of 61102, a Mode A/C track of four or five stations and no codes was shown 417 m from its aircraft's Mode S target, at 43.9 s in the corridor. It is there with and without the change to tracks. It was not traced further.
Wrong squawks came in 14 of the 16 smaller maps, in up to 22 reports, and in one of the large. They were not traced either.

**The fits' CPU showed more than delivery did.** The two maps with dear fits delivered 99.6%, and only their cost showed that sound sites were being moved in the one that was traced.

**What stands in the way.** Seeds 61015 and 61102 still take 143 ms a second after the attack, with no site moved. Why they are fitted so often is not known.
At each step of the clocks several regions are fitted at once, for up to 1 s of CPU in one second. And seed 55001 has a few upheavals long after its attack, each in one region, which cost little delivery.

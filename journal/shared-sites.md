# The site as the unit of faults

**Problem.** Receivers on one mast share its survey and its echoes, and the engine took them for independent. `field6/sector_receivers_hide_a_wrong_survey` had up to 153 wrong reports a minute, and `standby_receivers_let_an_echo_through` 2 to 11 in each world. A quarter of LocaRDS's sensors are listed within 100 m of another.

There were two causes. The fit weighed one station's fault at a time, which the others on its mast denied. And every rule that counts spare measurements counted receivers.

| option | for | against |
|---|---|---|
| Use one receiver of a site, and the next only when it fails. | A few lines. | Each of three sector antennas hears a third of the sky. |
| Make a site one station, and tie its receivers' clocks directly. | The fit would not change. | A new mechanism, with faults of its own. Sector antennas share few replies. |
| Keep every reception, and give faults several rows. | Receivers test each other's own faults at once. | The tallies, the wild rows, the map of echoes, the edges of reflectors, the solver's exclusions and the echo watch all take one row for one fault. |
| **One reception for a site in each reply, and faults of a whole site.** | Every count of spare measurements is right with no change. A site's sums are just those of its receivers added up, since no reply has two. | Noise is not averaged. |

Only the last was built. `Fault::of_site` marks the new faults, and `Fault::strikes` is the one place that says whom a fault touches. A receiver keeps its own faults too: one may be listed at a mast and stand elsewhere.
Sites are made round a leader, so that a row of sensors 60 m apart does not become one.

**Which receiver.** Fixes keep to the first that is tested, unless another has half its variance. The fit tests that one first. With plain turns from the start, each of three receivers would take three times as long to be tested; that was reasoned, not run.
Two that disagree by more than their distance and four deviations both go to the solver, since choosing blindly would take the faulty one half of the time.

**Result.** Both scripts pass: no wrong report, and 100% delivered in all five worlds of the first. `SharedSites.*` have those worlds. Without the change the first has 388 wrong reports in five worlds, and nobody is named.

**Cost.** Networks with no shared site keep their bytes. 60 draws of `bench/odd_networks.py --built sites --seed 2100000001 --seconds 70`:

| | before | after |
|---|---|---|
| Delivered | 86.2% | 85.5% |
| With a height | 36.2% | 32.5% |
| Wrong reports | 1 | 1 |

The old figures were bought by counting a site's lasting errors as independent, and partly by averaging its noise, which is a real loss.

## Clocks that aircraft time, and Mode A/C

Every receiver's clock must be timed, so the regions of clocks keep all of a site's stamps. Their suspects are sites instead, and spare measurements are counted by site before a station is acquitted.
Twelve worlds of five `gnss` sites had no wrong report with one receiver a site, or with three:

| right reports | one receiver | three |
|---|---|---|
| A survey 290 m off, 12 aircraft | 2,209 | 4,288 |
| The same, 5 aircraft | 123 | 383 |
| An echo of 600 ns, 12 aircraft | 2,951 | 2,344 |

A Mode A/C plot takes the earliest reception of each site, so four sites no longer pass for eight stations that test each other.

**Two ways round that rule** were found by draw 3000000008, in which an echo of 96 m began at a site of three receivers, and an aircraft had a second target 180 m away.

- A lone group went from the blind search straight to the solver. So the receivers on slow links made a second plot of each reply, from four sites, and those fitted the echo.
  The search now takes one partner from each site. The tests of stamps learn from plots, so they count sites too.
- A track that gathered receptions from the pool counted receivers. It now takes one from each site.

**Wrong guess:** that Mode A/C tracks needed a watch on steps, as Mode S tracks have.

| 42 draws with shared sites, an airfield or a town | delivered | wrong reports |
|---|---|---|
| Before | 85.38% | 7 |
| The search's twelve nearest receivers, less their mates | 85.02% | 0 |
| **Its twelve nearest sites** | 85.20% | 0 |

What is lost is on slow links, where four prompt sites used to pass for five stations. Networks with no shared site keep their reports' bytes.

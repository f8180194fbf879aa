# What each command costs

**Question.** Is any command much slower than its work calls for?

These are CPU seconds, user and system, of single runs of 24c1e586 on a shared machine. An earlier pass, when it was busier, took up to four times as much.
The inputs are 20 s of `small` (seed 9511; 20 stations and 66,388 receptions) and of `continent` (seed 9512; 2,200 stations and 29,967,123 receptions), recorded by three nodes.

| command | small | large |
|---|---|---|
| `sim` | 0.04 | 15.0 |
| `solve`, one thread | 0.11 | 25.6 |
| `replay`, one thread | 0.13 | 25.4 |
| `replay --published` | 0.02 | 0.18 |
| `assess --html` | 0.19 | 14.0 |
| `play` | 1.34 | 8.4 |
| `coverage` | 0.68 | 4.4 |
| `score` | 0.05 | 3.7 |
| `export` | 0.04 | 3.3 |
| `export --unsorted` | 0.04 | 1.7 |
| `explain` | 0.19 | 3.2 |
| `archive` | 0.05 | 2.2 |
| `feed`, every report, as JSON | 0.06 | 0.39 |
| `feed`, as ASTERIX by areas | 0.08 | 1.5 |
| `restore` | 0.04 | 0.26 |
| `init` | 0.04 | 0.12 |
| `interference` | 0.02 | 0.11 |
| `status`, `changes`, `set`, `issue`, `revoke`, `certificates`, `console-login`, `completion`, `add-node`, `replace-node`, `retire-node --no-wait`, `network` | under 0.1 | under 0.1 |

`station` takes 1% of a core and 22 MB at 2,000 receptions a second (`bench/station_cost.py`). `node` and `up` are in [the manual](../docs/performance.md).
The large `archive` was asked for a range past the recording's end, and so exited with 1 after copying what there was.
`prepare-upgrade`, `go-on-without` and `network disable` were not timed: each refused the way that the trial called it.

**The worst gap is the engine,** in `solve` and `replay`: 850 ns a reception, against [a floor](roofline.md) of 150. Next is `assess`, at 0.7 CPU seconds for each second recorded, or 17 CPU hours for a day of `continent`. Neither was changed.

`replay` said that it had read 1.4% and 3.5% more receptions than the large input has, while `export` gave the exact number. It probably counts receptions that were sent again; that was not traced.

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

## 0.7.0 beside 0.6.0

CPU seconds of single runs, user and system, of c8ff0246 and then of 0.6.0, on four cores of a machine whose load was 35 to 50. The small input was timed just before that commit was rebased. Each release read its own recording.

- *Small* is 20 s of `small`, seed 9751: 67,795 receptions, recorded by three nodes.
- *Large* is 15 s of `continent`, seed 9752: 2,200 stations and 22.3 million receptions, recorded by one node. Playing it lasted 47 s, and 77 s with 0.6.0.
- `nation` is 30 s, seed 9731: 128 million receptions, recorded by one node. 0.6.0 was not tried on it.

Every floor is an estimate but those of `cp`. *One decoding* is the half of `export --unsorted` that a profile gives to decoding.

| command | small | 0.6.0 | large | 0.6.0 | floor | `nation` | floor | the floor is |
|---|---|---|---|---|---|---|---|---|
| `solve`, one thread | 0.26 | 0.30 | 24.3 | 36.1 | 3.9 | | | [150 ns](roofline.md) a reception, and reading the file |
| `replay`, one thread; four for `nation` | 0.36 | 0.37 | 20.8 | 25.9 | 3.3 | 30.8 | 8.4 | that, and [0.28 core](where-the-time-goes-0.7.0.md) for `nation` |
| `explain`, Mode S | 0.23 | 0.42 | 8.4 | 28.7 | 1.3 | 8.3 | 6 | one decoding |
| `explain`, Mode A/C | 0.37 | 0.39 | 20.5 | 29.2 | 3.3 | 33.0 | 8.4 | a replay's |
| `assess` | 0.22 | 0.25 | 16.1 | 20.8 | 1.3 | 55 | 6 | one decoding |
| `archive` | 0.05 | 0.09 | 1.6 | 1.9 | 0.27 | 2.0 to 2.2 | 0.6 to 0.8 | `cp` of the archive |
| `export` | 0.06 | 0.08 | 5.0 | 4.9 | 1.3 | 22.5 | 6 | one decoding |
| `export --unsorted` | 0.08 | 0.07 | 2.5 | 3.4 | 1.3 | 12.3 | 6 | one decoding |
| `export --unsorted --cluster` | 0.08 | | 3.3 | | 1.3 | | | one decoding |
| `sim` | 0.09 | 0.09 | 20.2 | 18.2 | | 81, to a tape | | |
| `play` | 2.0 | 2.0 | 11.3 | 18.4 | | 17.2, from a tape | | |
| `coverage` | 1.4 | 1.5 | 9.1 | 9.0 | | 7.2 | | |
| `score` | 0.05 | 0.04 | 3.4 | 3.9 | | | | |
| `restore` | 0.09 | 0.08 | 1.1 | 0.7 | | | | |
| `replay --published` | 0.05 | 0.04 | 0.51 | 0.55 | | 0.45 | | |
| `interference` | 0.04 | 0.04 | 0.45 | 0.56 | | 0.31 | | |
| `feed`, every report | 0.08 | 0.08 | 0.29 | 0.29 | | | | |
| `size`, in 44 s | | | | | | 69 | | |

`init`, `status`, `changes`, `set`, `issue`, `revoke`, `certificates`, and `network check`, `save` and `apply` took 0.12 at most, on both inputs and in both releases. The commands that change members, `completion` and `console-login` were not timed again.
`nation`'s `sim` and `play` are of this work's first build.

**On `nation`, `explain` of a Mode S aircraft is 1.4 times its floor, and `archive` 2.5 to 3.2 times.** Both are six times theirs on `continent`, whose 15 s are mostly a cold start of 2,200 clocks, and have few receptions for their reports and checkpoints.
`explain` of a Mode A/C target is a whole replay, at four to six times.

### The worst gap: `assess`

It took 78 to 86 CPU seconds for 30 s of `nation`, or 13 times its floor, and nearly three times a replay.

| cause | share of a profile | change |
|---|---|---|
| For each half second of a Mode A/C target, every reception with a code that it might send was sorted. Nearly all are other aircraft's. | about 20% | They are counted in cells of code and time, and only those with three others near are sorted. |
| Receptions come 160 ticks before their slice, and each slice partitioned and moved them all. | about 18% | They wait in the batches in which they came, each with its earliest time. |

Together these took it to 54 to 56 s, with the same bytes. They were not timed apart. **The peak of memory rose from 3.5 GB to 4.1 to 4.4.** The likely cause is that the last slice is copied out of batches which the allocator then keeps.
On `continent` it is 2.0 GB, where 0.6.0 took 1.4: ticks of 50 ms also double what waits.

Comparing the bytes showed an older fault: two runs of the old program differed by 2 of 71,284 due intervals. Slices ended where the pieces of the sorted backlog did, and those depended on which thread came first.
They now end at a count of receptions, and two runs agreed. No test shows it, since it takes over a million receptions of backlog.

**What stands in the way:** `assess` is still nine times its floor. A quarter gathers all receptions and sorts them by sender, and a fifth scans the Mode A/C receptions of each target's stations.

# The fault suite and the drills for 0.4.0

All ran at the peak, on four cores of a busy 32-core virtual machine, where compilers also ran at the lowest priority. None is of the final commit.

`tests/faults/run`, at commit f507844, passed 36 cases and failed none. [The last table](#the-suite-by-kind-of-fault) has the figures. It skips `pause-60s`, which needs `--seconds 222`.

That case and the 14 drills then ran two at a time on those cores, with f507844 and the mend of [a slow return](bugs/slow-return-on-full-links.md). The drills had 170 s each, and seeds from 9101.
Twelve kept all 32 promises. Sharing was a mistake: clusters put traffic off with no fault, down to 92.7% in the worst 5 s, so the goals for share and age say little.

| what failed | how | what is known |
|---|---|---|
| `pause-60s` | 93.44% in the worst 5 s, against 99.15% without it. | Three dips of half a second, while the cluster called itself overloaded and a drill of five nodes shared its cores. Alone, at commit b272383, it gave 99.24% against 99.27%. |
| `old-members`: `one_target` | Two of 245,861 reports were a second Mode A/C target. | Not traced. Such targets are a known issue. |
| `overload`: `on_time`, `honest_status` | 215 reports were late, at up to 1,661 ms. Status once said that the cluster was not serving. | [**Open.**](bugs/late-reports-as-an-overload-begins.md) Without a drill beside it, it failed in the same way: 352, at up to 2,170 ms. Nearly all came 2 s after an overload began. |

## The suite by kind of fault

These are all cases but `pause-60s` at commit f507844, one run each on four cores of a busy 32-core virtual machine. Each row gives the
worst of its cases. *Silence* is the longest gap between two reports, and *recovery* runs from the fault's end until every node is
live and voting.

| cases | worst 5 s | oldest report | silence | recovery |
|---|---|---|---|---|
| no fault | 99.37% | 422 ms | 211 ms | |
| 6 kills, pauses and restarts | 99.09% | 549 ms | 168 ms | 1.1 s |
| 8 faults of the network | 99.02% | 562 ms | 178 ms | 2.0 s |
| 8 of disks and power | 99.10% | 444 ms | 117 ms | 1.4 s |
| 4 of clocks and clients | 99.22% | 340 ms | 99 ms | 0.6 s |
| `wrong-copy`, `wrong-tile`, `crash-lane` | 99.16% | 459 ms | 108 ms | 0.9 s |
| `hang-lane` | 0% | 11,812 ms | 11,605 ms | 1.2 s |
| 6 of several machines, or of all stations | 8% | 6,848 ms | 8,645 ms | 4.8 s |

Nothing was lost, and replay equalled both feeds, in every case.

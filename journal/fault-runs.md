# The fault suite and the drills for 0.4.0

All ran at the peak, on four cores of a busy 32-core virtual machine, where compilers also ran at the lowest priority. None is of the final commit.

`tests/faults/run`, at commit f507844, passed 36 cases and failed none. [Testing](../docs/testing.md#the-fault-suite) has the figures. It skips `pause-60s`, which needs `--seconds 222`.

That case and the 14 drills then ran two at a time on those cores, with f507844 and the mend of [a slow return](bugs/slow-return-on-full-links.md). The drills had 170 s each, and seeds from 9101.
Twelve kept all 32 promises. Sharing was a mistake: clusters put traffic off with no fault, down to 92.7% in the worst 5 s, so the goals for share and age say little.

| what failed | how | what is known |
|---|---|---|
| `pause-60s` | 93.44% in the worst 5 s, against 99.15% without it. | Three dips of half a second, while the cluster called itself overloaded and a drill of five nodes shared its cores. Alone, at commit b272383, it gave 99.24% against 99.27%. |
| `old-members`: `one_target` | Two of 245,861 reports were a second Mode A/C target. | Not traced. Such targets are a known issue. |
| `overload`: `on_time`, `honest_status` | 215 reports were late, at up to 1,661 ms. Status once said that the cluster was not serving. | [**Open.**](bugs/late-reports-as-an-overload-begins.md) Without a drill beside it, it failed in the same way: 352, at up to 2,170 ms. Nearly all came 2 s after an overload began. |

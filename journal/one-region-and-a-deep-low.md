# One region cannot fit a deep low

**Problem.** To save fits, a compact network of up to 300 stations had become one region. No load of [the paired comparison](paired-comparison.md) has weather, so the price showed only in the release's accuracy runs.
On three seeds of `bad-weather`, the 3-D p95 was 73 to 116 m, for 0.6.0's 31 to 35. Heights were over 250 m off, and 82 to 91% lay within their bound, for 99%.

**Cause.** A region fits seven terms of weather, which cannot follow a deep low across the peak's whole map. The fit made up the rest by moving 20 to 30 sound stations up or down, by 100 to 250 m.

| seed 9700002, 35 s | 3-D p95, m | in the height bound, % | with a height, % | stations named as misplaced |
|---|---|---|---|---|
| 0.6.0 | 37 | 99.3 | 74 | 0 |
| one region | 92 | 86.5 | 61 | some 20 |
| **regions of 100 stations again** | 36 | 99.6 | 74 | 0 |

With the low alone, and no multipath, one region held 58% within the bound, and three hold 99.97%. The learned spread of surveys was my first guess, and had never begun.

**Choice.** The regions of 0.6.0. Only networks of 101 to 300 stations change. One region had halved their fits' CPU, which was about a twentieth of the engine's at the peak.
More terms of weather might have kept that gain, and were not tried.

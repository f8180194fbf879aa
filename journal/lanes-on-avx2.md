# The lanes on processors without AVX-512

**Problem.** [The target](where-the-time-goes-0.7.0.md) was missed on Zen 3, where the lanes were the critical path. Their vector code had only been timed with AVX-512.
`stage_bench --bytes 32` chose the plainest code for Highway's loops, and not that for AVX2. It now chooses what such a processor would.

**Cause.** Without AVX-512, Highway 1.0.3's `Compress` looks its answer up in a table of 1 kB that is not `static`. GCC 12 copies that table to the stack at every call, which is once for eight numbers.
That was a third of the lanes on `nation-attacked`. The scans now have a table of their own.

**Result.** Ratios of CPU to the same build with 1e0d5d41's grouping, side by side on one core of a busy machine, on seed 7, one run each. Like pairs differ by about 0.01.
All are from one processor with AVX-512, told not to use it. **None is from a real Zen 3,** whose copies and caches differ.

| first 10 s; later | AVX2: lanes | the whole engine | AVX-512: lanes | the whole engine |
|---|---|---|---|---|
| `nation-attacked`, 25 s | 0.65; 0.61 | 0.81; 0.81 | 0.99; 0.99 | 0.99; 0.99 |
| `dense-radio`, 40 s | 0.78; 0.69 | 0.90; 0.88 | 0.98; 0.98 | 1.00; 1.00 |
| `continent`, 20 s | 0.95; 0.92 | 0.98; 0.97 | 1.00; 1.00 | 1.00; 1.00 |
| `ordinary-day`, 40 s | 0.98; 0.93 | 0.99; 0.97 | 1.00; 1.00 | 1.00; 1.00 |

**With AVX-512 next to nothing was gained,** so there the engine is as far from its goal of a third of 0.6.0 as it was.
On `nation-attacked` AVX2 now costs 1.09 of AVX-512 in the lanes, 1.11 in the fits, 1.03 in the calibrator and 1.00 in the tiles. The largest part of the difference is the sort.

## Each change

Decoding and lanes with AVX2, each against the row above. Only the second changes a report.

| change | `nation-attacked` | `continent` |
|---|---|---|
| A table of our own for `Compress` | 0.666 | 0.925 |
| [A served reply that fits closely is dropped among many sources too](one-code.md) | 0.993 | 0.999 |
| Keys are sorted as signed numbers, which AVX2 can compare. Blocks with no ear at the station are passed over. | 0.973 | 0.993 |
| The blind search sorts its offers by counting the greater ones | 0.973 | 0.994 |
| A binary search selects, and does not multiply. Timed with the fourth trial below. | 0.984 | 0.992 |
| Ears are kept by column, so a comparison gives one bit for each source | 0.990 | 0.992 |

## What failed

| trial | result |
|---|---|
| A radix sort in place of Highway's: two digits of the time, the code, and then insertion | 0.995 with AVX2, and 1.05 with AVX-512. I had counted on 4 ns a key. It took 7 to 9, against Highway's 12 and 5. It is in the history, as `key_sort.cc`. |
| Highway's sort compiled here with `-fmerge-all-constants`, in case it copied tables too | 11.8 ns a key for 12.2. |
| Keys of 32 bits | They sort in 5 ns, but making them and mending the order would take most of the gain. Not built. |
| No branch in a bearing or in the search for an airport, and more of a station's faults fetched ahead | 0.99 to 1.00, and 0.985 in a cold start. Not kept. |
| Huge pages | Lanes 0.94, 0.89, 0.91 and 0.95 on `nation-attacked`, `continent`, `ordinary-day` and `dense-radio`, and tiles 0.91 to 0.96. They are [a setting](allocator.md), and the largest gain that is left. |

## What stands in the way

Shares of decoding and the lanes with AVX2, in percent. They are by the names of functions, so a little is misfiled.

| | `nation-attacked` | `continent` |
|---|---|---|
| decoding blocks | 6 | 4 |
| Mode A/C: calibrating and lining up; sorting | 9; 7 | 3; 1 |
| ears and their scans | 16 | 7 |
| the blind search | 8 | 2 |
| plots; leftovers | 9; 3 | 7; 1 |
| the solver, for both modes | 6 | 8 |
| Mode S: frames, ADS-B and registers; groups | 10; 5 | 23; 9 |
| the gate | 9 | 14 |
| tracks, and all else | 11 | 21 |
| instructions a second, by callgrind, with an estimate for decoding | 2.4 billion | 1.9 billion |
| ms a second: at ten billion instructions a second; the least that was measured | 240; 370 | 190; 400 |

So the lanes are 1.5 to 2 times the floor of the work that they do, and only doing less would go further. Outside the sort no function has over 6%.
The rest is waiting for memory, most of it in the prefetches themselves, and mispredicted branches: 12 to 15 million a second by callgrind's simple predictor.

Not built, since the profile does not repay them:

- Decoding fused with calibration. The two are 9% together, and fusing them spares only a list that is in the cache.
- Smaller saved states. Saving is 2 to 7% of the lanes' time, and they hold 31 MB on `nation-attacked` and about 60 MB on `continent`.
- Leftovers only for the tile with the crowd. That changes reports.

A node also deals, encodes and decodes what the lanes find: 10 MB a second on `nation-attacked`, which adds about a tenth to the lanes' own time. `stage_bench` has only the dealing.

## The first second of traffic

`nation-attacked`, with the lanes given nothing for 3 s, as in a node's ramp:

| second of traffic | 1 | 2 | 3 | 4 | steady |
|---|---|---|---|---|---|
| Mode S fixes | 36,700 | 28,000 | 18,500 | 16,500 | 9,600 |
| of those, weighed by the gate | 27,200 | 6,000 | 4,400 | 4,500 | 4,500 |
| Mode S reports | 9,700 | 4,200 | 3,700 | 3,600 | 3,600 |
| Mode A/C plots | 23,400 | 17,500 | 17,800 | 18,400 | 18,800 |
| lanes' CPU, to the fourth's, in one run | 2.3 | 1.4 | 1.05 | 1 | |

So the excess is Mode S, and not the blind search. The gate is a third of the first second, and waits for the first fits' long lists to come from memory.
Two gates in three are then for fixes that are not reported. Their doubts set their weights in the track and in its height, so sparing them would change which first reports are wrong. It was not tried.

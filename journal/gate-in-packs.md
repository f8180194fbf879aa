# The gate in packs, and what a Mode S lane still costs

**Problem.** After [its first speed work](gate-cost.md) the gate was still a sixth of the engine, and a third of a cold start. Counters gave these for one fix.

| | `nation`, settled | its first 5 s | `peak` | `ordinary-day` |
|---|---|---|---|---|
| microseconds | 13.5 | 31 | 7.9 | 22 |
| faults that touch it | 24 | 247 | 15 | 88 |
| worked out, of several stations; sizes of one station | 12; 10 | 58; 45 | 10; 7 | 49; 19 |
| sizes; stories | 40; 16 | 225; 101 | 27; 13 | 134; 45 |

Of the 8,800 Mode S fixes a second on `nation`, 3,300 gave a report and 6,800 were weighed. A clearance had mostly just run out, since a track's fixes come 2.1 s apart and it lasted 1.2 s.

## What was done

| change | gain by itself | reports |
|---|---|---|
| Four sizes of a fault are tested side by side in doubles. Stories are gathered, and summed eight at a time in floats, in no order. | **Little.** The arithmetic on `ordinary-day` came to 8 µs a fix both before and after, in runs under different loads. | The same, but for rounding |
| The limit under which a fault is passed over goes by the fix's noise: 75 m less that, and at least 30. | 18% fewer faults are worked out | The same are published |
| An address that parity does not guard waits for a second reception, while a lane has many that one station alone has heard. | `unchecked_frames_multiply_memory` passes: 94 MB becomes 101, and 3.8 s of CPU 3.9 | The same without noise |

**My wrong guess** was that packs would make the gate three times cheaper. A fault has 2.5 sizes, so its pack is not full, and gathering its rows and sizes costs as much as testing them.
That profile was also taken while packs were copied in halves, which stalls the processor; it was mended, and not timed again on a quiet machine.

## What failed

| tried | what happened |
|---|---|
| A clearance of 5.5 s, up to the next report's fix, which is always weighed | A fifth fewer gates, or 2% of `nation`. But 0.4 point fewer reports had a height there, and 0.9 on `ordinary-day`, even when it was given only to tracks that had one. |
| A fix takes on its track's doubt of the height, so that low aircraft are cleared too | A tenth fewer gates, and 0.3 point fewer heights. Now and then a fix passes where its neighbours fail, and those are the heights. |
| A fix that left out a station is cleared, with four to spare | A twentieth fewer gates. One of 120 odd networks then had a wrong Mode A/C report, probably by chance. |
| Floats for the test of a size | Not built. A size of 20 km leaves no digit in the weak direction of its information. |
| A pack with its own copy constructor, so that any code could pass it | GCC 12 then copies it in two halves and reads it back whole. Packs are plain, and their functions are all inlined. |
| The same inlining under the address sanitizer | One file took nearly five minutes. That build has no wider registers. |

`wide.h` and `packs.h` use the compiler's vector types. Highway was not tried in their place.

## What is left

Milliseconds a second on a settled `nation`, on a machine so busy that the whole took about 1.4 times its usual.

| | now | floor | what stands in the way |
|---|---|---|---|
| Reading the doubts: `expose`, `select`, `next` | 67 | 8 | Some 290 lines of memory for each fix, of which 100 are covariances. Stations in a spatial order, and floats, would leave about half. |
| The gate's arithmetic | 56 | 15 | Packs that are half empty. They could be filled across faults. |
| Screening, and the lane itself | 79 | 12 | Each copy of a long frame visits its aircraft's record, and each such fetch stalls. A block has each frame once, so dealing could hand over frames, and spare the copies of those that nobody wants. |
| Groups and queues | 35 | | Choosing which station leaves a full group |
| Tracks, watches and the solver | 70 | 20 | No function has over a tenth |

A fix is still linearised three times: by the solver, the echo watch and the gate. The last two take 11 ms together. The saved state of Mode S is as large as it was.

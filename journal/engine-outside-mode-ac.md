# The engine outside Mode A/C and calibration

**Problem.** `wam solve` of 30 s of `nation` (128 million receptions) took 0.4.0 58 s on one thread of a busy machine. Half was Mode A/C. A fifth went on reading the file and dealing it out.
Times below are from profiles of such runs. Whole runs differ by more than most of the changes.

## Reading and dealing

| change | before | after |
|---|---|---|
| A time's first 11 digits are kept from the row before. A Mode A/C code and a level such as -23.4 are each checked and read as one word. | 5.2 s | 2.3 s |
| A tick's runs of rows are sorted by station, not its rows, and go straight to the lanes with one parity check. | 5.2 s | 4.0 s |

Reading is now 18 ns a row. Copying its 58 bytes from the kernel takes 4.

## Memory

The largest resident size of that run was 587 MB, where 0.4.0 has 378. jemalloc's profile gave 56 MB to the queues of Mode S replies, which kept their room though most are empty, and 58 MB to the pools' lists, which doubled.
An empty queue now gives its room back, and a list grows by an eighth and shrinks. Together they give 477 MB, with the same bytes; they were not measured apart. A fit adds up to 100 MB while it runs.

## Small steps

Choosing which of 21 stations leaves a full group by counting, not by `nth_element`, took that from 0.26 s to under 0.17.

## What failed

- **The whole engine for AVX2** (`-march=x86-64-v3 -mno-fma`) gave the same bytes in 90.4 s, against 88.8 s beside it.
- **Giving freed memory back after 0.3 s,** not 30 s, took the largest size only from 573 to 561 MB, and the run was slower.
- **Letting a Mode A/C track bear out its fixes** (c189c23c) spared the gate 6% of them on `nation`, since nearly each gives a draft. A third of them are of tracks that follow a Mode S aircraft. Weighing those only when a slot is empty is untried.
- **Tiles' input read in place** was not built. On one live node with `dense-radio`, coding it was under 1% of the computing threads' time. Walking the lanes' sections took 2.0%, in cache misses, and takes 0.8% now that they are fetched first.

# The engine outside Mode A/C and calibration

**Problem.** `wam solve` of 30 s of `nation` (128 million receptions) took 0.4.0 58 s on one thread of a busy machine. Half was Mode A/C. A fifth went on reading the file and dealing it out.
Times below are from profiles of such runs. Whole runs differ by more than most of the changes.

## Reading and dealing

| change | before | after |
|---|---|---|
| A time's first 11 digits are kept from the row before. A Mode A/C code and a level such as -23.4 are each checked and read as one word. | 5.2 s | 2.3 s |
| A tick's runs of rows are sorted by station, not its rows, and go straight to the lanes with one parity check. | 5.2 s | 5.0 s |

Reading is now 18 ns a row. Copying its 58 bytes from the kernel takes 4.

## What failed

- **The whole engine for AVX2** (`-march=x86-64-v3 -mno-fma`) gave the same bytes in 90.4 s, against 88.8 s beside it.

# A gap's file lacked the reports from before fast clocks were put right

**Found by** an independent tester (a model), with `corrected_clocks_empty_a_gaps_file.py`. No release had it.

**How it showed.** Clocks were 30 s fast when a gap began, and were put right within it. Its files were called whole, and lacked 662 of 1,169 reports.

**Cause.** [An earlier fix](fast-clocks-cut-a-gap-short.md) redated every tick before a set-back, but a gap's ends are the ticks' own times.

**Fix.** The start is sought by the ticks' own times. A tick is kept if anything from its bound to its own time lies in the gap.

**Cost.** After a set-back, a file can hold as much more as the clocks were fast.

**Since replaced.** A gap is now [bounded by places in history](gaps-were-bounded-by-times.md), which has the tests.

# The lanes on processors without AVX-512

**Problem.** [The target](where-the-time-goes-0.7.0.md) was missed on Zen 3, where the lanes were the critical path. They had only ever been profiled with AVX-512.
`stage_bench --bytes 32` chose the plainest code for Highway's loops, and not that for AVX2. It now chooses what such a processor would.

**Cause.** Without AVX-512, Highway 1.0.3's `Compress` looks its answer up in a table of 1 kB that is not `static`. GCC copies that table to the stack at every call, which is once for eight numbers.
The scans now have a table of their own. With AVX2, dealing and lanes take 0.67 of what they did on `nation-attacked` and `dense-radio`, and 0.92 on `continent` and `ordinary-day`.

# The expected failures of `bench/accuracy.py --known` could grow unnoticed

**Found by** a reading of the code.

**How it showed.** Seven runs are expected to show a second target, and would have passed with any number of them.

**Cause.** Only the names of the broken promises were compared.

**Fix.** Each run has its count: five in `second-world/dense_radio`, and one in each of the others. One more exits 1.

**Test.** `Benchmark.AnExpectedFailureMayNotGrow`.

**Cost.** None.

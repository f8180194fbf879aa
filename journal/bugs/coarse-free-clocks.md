# Free clocks with coarse stamps never start (open)

**Found by** an independent tester (a model): `coarse_free_clocks_never_start`.

**How it showed.** With stamps in samples of 2.4 MHz, at most 7% was delivered.

**Likely cause.** Noise is first taken for 40 ns, and what exceeds 80 ns counts twenty times. No fix was tried.

**Test.** None yet.

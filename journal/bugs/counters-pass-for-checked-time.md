# Free counters passed for checked time

**Found by** an independent tester (a model): `counters_pass_for_checked_time`.

**How it showed.** All frames took 1 s to reach agents that had started together. 680 of 1,009 reports were over 150 m off, and none had `time_unchecked`.

**Cause.** An agent sets a counter by its first hand-over. The stamps then agree with the hand-overs whatever the delay, and that was taken for a check.

**Fix.** Only stamps whose rates show a common source check the hand-overs, and only if they are believed. Stamps that are seconds ahead had passed for a check too.

**Cost.** Every network of crystals now has the flag, and its warning.

**What remains.** The positions are as far off as before, under the flag: [nothing that the cluster receives shows that delay](delay-before-every-agent.md). Counters that one source disciplines to 0.1 ppm, and whose agents start within a few milliseconds, still pass.

**Test.** `UtcTie.TheDoubtHoldsBothSlowStampsAndLinksThatHaveAlwaysBeenLate`, with crystals.

# An assessment refuted sound ADS-B where the clocks were free counters

**Found by** a trial of `wam assess` on simulated traffic, in which it was 8%.

**Cause.** Counters' receptions are grouped by their hand-overs, to 150 ms. A position frame that was sent twice in that time became one reply, whose times fitted no place. Each such frame refutes 20 s.

**Fix.** Only the times within 5 ms of the middle one are judged. And each clock is compared at its own reception, since the anchor's may be of the other sending. That alone left 90 of the 110 refuted reports in ten minutes of 30 aircraft. Both leave none.

**Cost.** None.

**Test.** `Assess.FreeCountersRefuteNoSoundAdsb`.

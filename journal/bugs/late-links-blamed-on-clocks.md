# Late links are blamed on the clocks (open)

**Found by** an independent tester (a model): `late_links_blamed_on_clocks`.

**How it showed.** With nine of twenty stations 2 s behind, the verdict had `tick_time_wrong`, though tick time was right.

**Likely cause.** The agents' clocks are read with their links' delay in them. No fix was tried.

**Test.** None yet.

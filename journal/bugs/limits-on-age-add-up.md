# The limits on age add up to more than 1.5 s (open)

**Found by** an independent tester (a model): `backlog_on_half_full_links_gives_late_reports`, `flapping_site_gives_late_reports`, `overload_gives_late_reports`.

**How it showed.** Reports were up to 1.8 s old, and 2.8 s in one overload of 2.9 times.

**Likely cause.** A report may be 1,100 ms old at its tick, and that tick may wait 700 ms. No fix was tried.

**Test.** None yet.

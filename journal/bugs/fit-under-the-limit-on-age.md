# The verdict was fit while the limit on age dropped a third of the reports

**Found by** an independent tester (a model): `probe_fit.py`.

**How it showed.** Half of the stations' links were 0.74 to 0.8 s late, and the nodes' links had 85 to 95% of the room that they needed. Up to half of the reports went, and the verdict was fit for up to 12 s.

**Cause.** Full links lower each cut's limit on age to 750 ms, even if nothing is shed. A station counted as usable up to 1 s, and its aircraft as heard by too few stations, which the verdict excuses.

**Fix.** A station whose link is slower than the cut's limit counts towards `stations_lost`. That reason is also given if such stations leave an area short, however few they are.

**What was not done.** Calling such a station `late` would make the service unfit. A link's delay is measured up to 50 ms long, so that would strike links of 0.7 s whose reports still come.

**Cost.** Such links can make a strained cluster degraded. No report changes. Status still lists the stations as sound, with their delays.

**Test.** `Judging.StationsThatTheLimitOnAgeShutsOutDegradeItIfManyOrTogether`.

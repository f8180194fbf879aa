# A wrong survey reaches both centres (open)

**Found by** an independent tester (a model): `wrong_survey_reaches_both_centres`.

**How it showed.** An edit that put five of twelve stations 220 m north was applied to both.

**Likely cause.** The verdict took about 45 s, and the wait is 15 s. No fix was tried.

**Test.** None yet.

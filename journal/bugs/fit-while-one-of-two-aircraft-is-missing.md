# A joined feed said fit while one of two aircraft was missing (open)

**Found by** `TwoCentres.AreNeverWorseThanTheBetterOne`, in seed 807460.

**Recipe.** A lone centre has a slip of 442 m for 3 s under spoofed ADS-B, and the other returns half a second before it is undone. Nine seconds later one status says fit, though one of the two aircraft has had no report for 8 s.

**Cause.** Not traced. A Mode A/C target gives way for 12 s to one that a slip has put on display, and the status counts only reports that are disputed. That may be it.

**Test.** `KnownBug.AJoinedFeedCanSayFitWhileAnAircraftIsMissingAfterASlip`.

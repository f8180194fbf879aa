# Replies that repeat time no station (open)

**Found by** an independent tester (a model): `repeated_replies_time_nobody`.

**How it showed.** With each altitude reply repeated after 7 ms, and no ADS-B or beacon, there was no report.

**Likely cause.** A frame that any station heard twice in 200 ms is discarded. No fix was tried.

**Test.** None yet.

# One stray stamp at a dozen stations misdated or stopped every report

**Found by** an independent tester (a model): `deployment/stray_stamps` and `stray_stamps_live`.

**How it showed.** After sixteen of 220 receivers had each stamped one frame 1.4 s ahead, 1 to 30% of the reports came, with a p95 of 230 m or more.

**Cause.** The last stamp of any batch lowered its station's bound on UTC at once, and the bound crept back by a second in 67 minutes.

**Fix.** Only beacon receptions that other stations bear out give a bound, and it lapses within seconds (`hand_overs.h`).

**Test.** `UtcTie.OneStrayStampAtEveryStationMovesNothing`.

**Cost.** None that was measured.

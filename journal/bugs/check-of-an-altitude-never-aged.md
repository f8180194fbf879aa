# The timing's check of an altitude never aged (one case open)

**Found by** an independent tester (a model): `stand_in_follows_a_stuck_encoder`, in its worlds en route.

**How it showed.** Each station heard 15% of an airliner's Mode S, and its encoder stuck in a descent or leapt. In 24 worlds 53 heights were over 150 m off, up to 601 m, while stating about 50 m.

**Cause.** A height counted as checked for as long as the altimeter's learned offset held, which is many minutes. Fixes from four stations said little of the height, and the one that said most was set aside as a first outlier.

**Fix.** `AltitudeCheck` also keeps how far the aircraft may have left its altitude unseen. That grows as a climb of 3,000 ft a minute does, and by each leap of the altitude. Only timing that is taken shrinks it.
Beyond 150 m the height is unchecked, and so null unless ADS-B bears it out. One of the 53 remains, 163 m off while stating 74 m.

**Mode A/C had the same mistake.** Once only four or five stations heard them, aircraft whose encoders stuck had 163 of 4,281 heights over 150 m off in 72 worlds, some by 500 m.
Such a height now needs the track's timing alone to be good to 125 m, and none is off. Asking for the whole promise of that timing mended no more, and cost 14% of the Mode A/C heights on `ordinary-day`.

**Tests.** `ModeSHeights.AHeightIsUncheckedOnceTheTimingHasSaidNothingForAWhile` and `FalseAltitude.GivesNoHeightIfTheEncoderSticksOnceFewStationsHearIt`.

**Cost.** A sixth of the heights in the Mode S worlds, the wrong ones included. On `ordinary-day` 23 of 58,928, and none at the peak.

**Still open.** Timing that is only just good enough lags the descent by seconds. Of 140 flights under four stations, 8 still have a height 157 to 208 m off, where 26 had one up to 396 m
(`KnownBug.AHeightFollowsAStuckEncoderUntilCoarseTimingCatchesUp`).

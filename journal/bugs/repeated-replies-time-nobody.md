# Replies that repeated timed no station

**Found by** an independent tester (a model): `repeated_replies_time_nobody`.

**How it showed.** With each altitude reply repeated after 7 ms, and no ADS-B or beacon, there was no report.

**Cause.** A frame that any station heard twice in 200 ms was discarded.

**Fix.** Each station's first stamp is kept, unless the repeat came within 3 ms. The clocks tell which stamps are of a later transmission, and those count against nobody. Such a reply is used only for a clock that has had no other for 300 ms: using all of them spoilt two reports of drag 900031386. The script's skies deliver 99.8% or more.

**Cost,** before that limit. With the three fixes for free clocks and [those of lasting faults](true-fault-was-no-suspect.md), 120 odd networks of 90 s from 901100001 deliver 87.2% for 87.4%. 200 drags from 901200001 deliver 83.2%, as before. Neither has a wrong report.

**Test.** `TimeSources.RepliesThatARadarDrawsTwiceTimeTheStations`.

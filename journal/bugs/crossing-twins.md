# Two aircraft on one address took each other's codes as they crossed

**Found by** an independent tester (a model): `crossing_twins_swap_squawks`.

**How it showed.** They passed within 200 m on the map, 2,000 ft apart. In six worlds, 80 reports had the other's squawk, and 20 its altitude.

**Cause.** A reply went to the track that was nearest on the map.

**Fix.** Where a reply fits two tracks at different levels, its own altitude or squawk decides. One with neither may be either's, and is declined.

**Cost.** While they are that close, only those replies give reports, and a change of squawk waits 2 s, or a radar's turn.

**What failed.** Declining every reply with no altitude hid an emergency (`stacked_twins_hide_an_emergency`). A new squawk now goes to the aircraft whose old one has ceased (`ModeSClaims.AnEmergencyOfOneOfTwo…`).

The script still failed in five worlds, for want of [a second track](stacked-twins.md).

**Test.** `ModeSClaims.TwoOnOneAddressKeepTheirCodesAsOnePassesOverTheOther`.

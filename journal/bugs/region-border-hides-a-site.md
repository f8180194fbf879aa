# A region's border hid a faulty site from the fit

**Found by** an independent tester (a model): `sky5/misplaced_beacon_at_a_region_border_gives_wrong_positions` and `misplaced_station_at_a_region_border_is_never_corrected`.

**Seen.** One of an airport's six stations lay in the other region. With the beacon 300 m off its survey, 744 of 6,159 reports were wrong, by up to 1.4 km.
With that station 1 km off, it was never named, and 5,301 of 8,400 reports came.

**Cause.** Only a station's own region corrects it, but a reply went only to regions that owned a third of its stations. The other region found the fault,
and the gate went by that region's doubts, as if its corrections were all in force. A beacon was named only by the region that it stood in, which might have none of its hearers.

**Fix.** A reply goes to every region that owns one of its stations. Where a region's findings for its rim differ from the corrections in force, the difference is a threat at the gate.
A region is fitted again when a station of its rim changes. A beacon belongs to the region of most of its hearers.

**Result.** The two scripts give 8,356 and 8,326 reports, and none is wrong. The cost is in [the next entry](slow-links-never-tested.md).

**Later.** The second script's world 4 fell to 88%, under its limit of 90%, with gaps of up to 94 s and no wrong report. The station is corrected at 3 s, and the regions agree.
Two low aircraft, which four stations hear, are withheld because their altitudes could be false. With no fault and no border the longest gap is 51 s.
That is [`four-stations`](silences-in-thin-worlds.md), which is open. The gate was not loosened.

**Tests.** `RegionBorder.*`, `Rim.*`.

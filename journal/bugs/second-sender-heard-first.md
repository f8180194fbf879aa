# A second sender that was heard first passed for the only beacon

**Found by** a reading of the fix for [an aircraft on a beacon's address](aircraft-on-a-beacons-address.md).

**How it showed.** Reports were up to 40 km off, or there were none. In 30 random networks, 3.1% of those due were wrong and 66% right.

**Cause.** Only another beacon could make a cell change senders.

**Fix.** A lone cell with two senders gives no reports until a sampled reply fits it. If [its study](misplaced-station-of-five.md) blames the beacon, it changes senders.

**Test.** `SecondSender.ThatIsHeardFirstIsToldFromTheOnlyBeaconByAircraft`.

**Cost.** A cell that had chosen rightly waits for one sampled reply too. In those networks none is wrong now, and 94% are right. A cell of four stations cannot be tested, and keeps its first sender.

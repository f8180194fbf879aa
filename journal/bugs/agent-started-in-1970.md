# An agent with a wildly wrong wall clock dropped its receptions

**Found by** an independent tester (a model): `clients/gps_agent_started_in_1970`. The case of a clock past 2116 was that tester's lead, from reading.

**How it showed.** A Radarcape's agent that read its first frame in the afternoon, before NTP had set the clock, dropped every frame until midnight. With a clock
past 2116 each upload was refused as absurd, and the agent deleted it, sound backlog included.

**Cause.** The wall clock chose the day once, here 31 December 1969, and times out of range are dropped. It also went unchecked into `sent` and `delivered`.

**Fix.** A scale starts within the range that nodes take, whatever the wall clock says, and `sent` and `delivered` are held within it. Live GPS stamps
take a new date when the wall clock is over 18 h from them.

**Test.** `BeastDecoder.NoWallClockIsSoWrongThatAFrameIsDropped`, `BeastDecoder.GpsTimeTakesTheRightDayOnceTheWallClockIsSet`, `Gateways.AWallClockPastAllRangeMakesNoUploadAbsurd`.

**Cost.** A new date is a clock step, which leaves the station out for a few beacon receptions.

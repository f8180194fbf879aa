# A slow aircraft beside an airport got too many reports

**Found by** `Receivers.TwoCentresMakeOnePicture`, whose case `ahead` gave Mode A/C over 1.2 reports an interval in one run of ten.

**Cause.** The rate of 1 s reached 700 m beyond an airport's radius. One slow aircraft spent 7 s there, and the class has only about 55 intervals in that run. Each centre alone scored 1.09 to 1.21.
The join added a report in 2 runs of 16: a centre that had just become the preferred one could serve a slot that the other had served.

**Fix.** For Mode A/C the margin is a second of the aircraft's own flight, and 150 m. The joiner serves no slot twice.

**What failed.** The scorer was blamed first, and made to take the grid with the fewest second reports. An independent reader (a model) added real extra reports to 24 runs.
The old scorer failed 23, and the new one 11. So the scorer was put back, and that reader found the cause.

**What remains.** Mode S keeps the margin of 700 m.

**Tests.** `Cadence.ASlowModeAcAircraftJustOutsideAnAirportIsEnRoute`, `JoiningAlone.AChangeOfCentreServesNoSlotTwice`.

# Mode A/C scored over 1.2 reports an interval

**Found by** `Receivers.TwoCentresMakeOnePicture`, whose case `ahead` failed in one run of ten. The class has only about 55 intervals in that run, and each centre alone scored 1.09 to 1.21.

**Causes.** Mode A/C replies come only as radars sweep by, so many grids of 1 s miss none of an aircraft's reports. The scorer took the first, which may put into one slot the reports of two.
The rate of 1 s also reached 700 m beyond an airport's radius, where one slow aircraft spent 7 s. And in 2 runs of 16, a centre that had just become the preferred one served a slot that the other had served.

**Fix.** For this figure, and for slots of 1 s alone, the scorer takes the grid with the fewest second reports, of those that miss least.
For Mode A/C the margin is a second of the aircraft's own flight, and 150 m. The joiner serves no slot twice.

**What failed.** The same choice for slots of 5 s hid real chatter. An independent reader (a model) added extra reports en route to 24 runs: the old scorer failed 23, and that one 11.
The smaller margin by itself, with the old scorer, changed little: eight runs scored 1.11 to 1.16, for 1.09 to 1.15.

**What remains.** Mode S keeps the margin of 700 m. `tests/checker` still takes the first grid.

**Tests.** `DueIntervals.SparseReports…`, `Cadence.ASlowModeAcAircraftJustOutsideAnAirportIsEnRoute`, `JoiningAlone.AChangeOfCentreServesNoSlotTwice`.

# A track followed an echo that began where its fixes could not test the station

**Found by** an independent tester (a model): `strait` with `--fault=crane`.

**Seen.** Among about 120 `beacon` stations, one began to hear a sector 600 m late. An aircraft that it and three others heard had up to 28 reports in a row 290 to 413 m off, stating 8 m.

**Cause.** The bursty link in the first finds was not it. That aircraft's place took up all of the echo, so its replies fitted, and the fit learned of the echo only when another aircraft entered the sector.
The one sign was the track's leap of 390 m. Fixes that agreed half a second later were taken to bear that out, though they had the same echo.

**Fix.** `EchoWatch` asks of each leap whether a longer path to one station explains it. If so, reports that this echo would move by 100 m are withheld. That ends when the track leaps back, when a fix can test the station, or after 2 minutes.
The fixes after the leap must keep the old velocity, as they do not after a turn.
A track that supplants one which a leap has lost takes the watch over.

**Tried.** Watching from a track's first fix silenced one that had begun in a clock's step and then leapt to the truth.
Without the test of velocity, an independent tester's `manoeuvre_is_taken_for_an_echo` had hard turns and stray stamps silence sound aircraft for up to 114 s. They are now as they were without the watch.

**Result and cost.** 40 such worlds have no wrong report for 31, and 0.7% fewer reports. Mode A/C tracks have no such watch. It has since been [rebuilt on arrivals](echo-that-begins-with-a-misfit.md).

**Tests.** `ModeSJumps.AnEchoThatBeginsWhereNoFixCanTestItSpoilsNoReport`, `ModeSJumps.AHardTurnIsNotTakenForAnEcho`.

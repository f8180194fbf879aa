# A report lay on the straight line while the aircraft turned

**Found by** a live run with faulty sites, in which one Mode S report was 1.07 km off.

**Cause.** After 9 s without a fix, four stations nearly in line gave one with a standard deviation of 376 m along that line. The filter expects steady flight, so it kept its prediction, and an error of 42 m.
I expected that to need a gap. It does not: such fixes six times a second gave reports up to 620 m off, and Mode A/C ones 190 m.

**Fix.** `estimation/turn_watch` keeps the variance that a filter would have if it expected a turn of 1 g at any moment. A track is withheld while that is over 60 m. No fix that is sharper than 60 m is affected.

**Tests.** `TurnWatch.ThePredictionDoesNotStandIn…` and `NorInModeAc`.

**Cost.** 0.04 point of delivery on 80 odd networks (7400001 on), 0.02 on `ordinary-day` 7300061, and none on `peak-corridor` 7300041.

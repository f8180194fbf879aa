# An assessment passed airspace that had gone dark

**Found by** an independent tester (a model): `provider5/assess_passes_airspace_that_went_dark`.

**How it showed.** The stations around an airport were silent for the last 65 s of 150. Updates were 98.7% and `within`, for a true 53.7%. A stop of 265 s with no backlog gave 100%.

**Cause.** An aircraft that nobody hears is counted only between reports up to 60 s apart. Beyond that, no traffic seen was taken for no traffic missed.

**Fix.** `DarkSpells` keeps each volume's time in the dark, from the stored ticks and verdicts. Updates and long gaps are `not_shown` unless they would keep their limits with all that time missed.

**Not taken.** Flying lost aircraft on would be a guess, and lacks those that enter in the dark. Weighing by the traffic seen would pass a part that was dark all along.

**Cost.** A lasting blind area in a corner of a volume leaves these measures not shown for all of it, even where distant stations cover its upper levels. The values themselves are still of the traffic seen.

**Tests.** `Assess.AirspaceThatStaysDarkIsNotWithinItsLimits` and `NorIsAnyThroughALongStopThatLeftNoBacklog`.

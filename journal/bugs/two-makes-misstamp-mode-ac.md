# Stations that misstamp Mode A/C alike give wrong positions (open)

**Found by** an independent tester (a model): `two_makes_of_receiver_misplace_mode_ac`.

**How it showed.** Three of eight stations stamp Mode A/C 1.45 µs later than the rest, as a second make of receiver might. In six worlds, 635 of 1,690 Mode A/C reports were over 150 m off, and up to 1.8 km in longer runs.
With 20.3 µs some were 10.7 km off. Status said healthy. One such station is named, and spoils nothing.

**Cause.** Each station's offset is weighed alone. Some late stations and some sound ones fit at a wrong place, and that plot clears their misses.

**What failed.** Once two stations had missed plots by the same time, the gate was given that offset on every subset of a fix's stations. That left 124 wrong reports, in the same five worlds, and cost a third of the right ones.
A wider spread on the offset left 150. Neither was kept.

**To try.** Estimate all of a tile's offsets together, and take them off before grouping.

**Test.** `KnownBug.StationsThatMisstampModeAcAlikeGiveWrongPositions`.

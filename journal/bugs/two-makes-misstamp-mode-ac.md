# Stations that misstamped Mode A/C alike gave wrong positions

**Found by** an independent tester (a model): `two_makes_of_receiver_misplace_mode_ac`.

**How it showed.** Three of eight stations stamped Mode A/C 1.45 µs later than the rest, as a second make of receiver might. In six worlds, 635 of 1,690 Mode A/C reports were over 150 m off.
With 20.3 µs some were 10.7 km off.

**Cause.** Each station's offset was weighed alone. Some late stations and some sound ones fit at a wrong place, and that plot cleared them all.

**Fix.** Stations count as alike only once plots have ruled out every split between them (`mode_ac/makes.h`), and the gate weighs the splits that are open.
Offsets are not taken off, since only tiles can measure them and lanes have grouped by then.

**Result,** on 700 random worlds of 5 to 12 stations and 1 to 8 aircraft, for 120 s with ideal clocks. The rules were chosen on others.

| several stations are off by | worlds | wrong before | after | right before | after |
|---|---|---|---|---|---|
| nothing | 100 | 0 | 0 | 25,217 | 25,253 |
| 1.45 to 20.3 µs | 206 | 3,089 | 124 | 25,046 | 23,585 |
| 500 ns | 58 | 1,985 | 175 | 6,746 | 6,142 |
| 250 ns | 51 | 1,214 | 416 | 7,667 | 5,997 |
| any of these, from mid-run | 106 | 1,001 | 596 | 21,982 | 21,077 |

**Cost.** None at `peak` or in `corridor-all`, and 0.5 point of Mode A/C in the first 40 s of `ordinary-day`.

**What failed.** Giving the gate the offset by which two stations had missed left 124 of the 635, and cost a third of the right reports.
Calling stations alike within 150 m was nearly free, but left all the wrong reports at 250 ns.

**Tests.** `TwoMakes.*`. [Some cases remain](misstamps-that-remain.md).

It also [silenced five sound stations](five-sound-stations-lose-mode-ac.md) at first.

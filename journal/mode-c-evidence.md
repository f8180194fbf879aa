# Letting Mode C replies test the sites

**Problem.** In 569 new odd networks, 69 delivered under half. 28 of those had only Mode A/C aircraft, as had 8 of the 15 with no fault.
The fit heard only Mode S, so under such a sky no site was ever tested, and no misplaced beacon corrected. The gate withheld whatever an untested beacon could have moved.

**First, a bound.** A prototype took every legal altitude code as a Mode S reply, and was told the true squawks. On 55 such draws it delivered 64.8%, for 40.5%. That was worth building.

**Which code is the altitude?** A radar asks in both modes within 25 ms. If one place sends just two codes, and only one can be an altitude, that one is. So the calibrator of a network of up to 100 stations now hears all of Mode A/C.
It looks at none of it while a Mode S reply has reached four stations in the last 4 s, so such skies keep their reports' bytes.

| on those 55 draws | delivered | under half |
|---|---|---|
| Before | 40.5% | 31 |
| The prototype, which also used Mode C beside Mode S | 64.8% | 17 |
| Pairs of codes | 58.8% | 21 |
| And the squawk's replies, at the pair's altitude | 59.1% | 20 |

The last row is within chance, and was not kept.

**A second make of receiver.** With some stations' Mode A/C stamps off alike (`--built makes`), the fit told false stories. In one draw it moved two sound stations by over 1 km, and another had 7 wrong reports.
It has no fault for such a make, and once it had made the replies fit, the tiles' own tests of stamps passed too. So until a Mode S reply has come, a story that blames a station ends the use of Mode C, and every station is tested anew.

| what Mode C alone may correct | 109 draws with one make | 82 with two | wrong |
|---|---|---|---|
| Not used | 40.2% | 31.4% | 0 |
| Nothing: it may only clear sites | 47.3% | 32.4% | 0 |
| **A beacon** | 67.8% | 34.7% | 0 |
| Anything | about 72% | about 67% | 7 |

These are the draws, of 150 each, that had a report in some version. The last row is scaled from all 150.
A beacon's correction is dropped as the first Mode S reply comes, which may be about 0.3 s after that aircraft's first fix. From then on a station's Mode C counts only once its offset has been measured.

**Garbling poisoned the weather.** A test of three aircraft on 7010, which reads as 22,300 ft, fell from 98% to 38%. Now and then a neighbour added a pulse to a true altitude, so that 7010 seemed the only legal code of the pair.
Those few replies were all the evidence, and the map of heights went 700 m off. Now a squawk must come in three passes, and a code that has lately come with a possible altitude is not used. That cost 1.5 points on the 109 draws.

**What it costs.** Some draws lose: 5 of 143 lost over 10 points. A lone beacon that the fit has weighed, and could not clear, is doubted more than one that it has never weighed.

**Not mended.** Islands that no beacon joins are seldom tied, since a tie needs six replies in 2 s, and one aircraft under a few radars sends about four. That is most of what is still silent.
A faulty station is not corrected. Mode C would also help beside a few Mode S aircraft, by 16 to 50 points in four draws, but then the fit needs a fault for the offsets.

## Under any thin sky

[An account of the misses](odd-misses.md) showed many skies of Mode A/C whose fit had no reply at all. With its first two or three replies the fit often blames a station for a misplaced beacon, and that had ended the use of Mode C for good, and with it the ties between islands.

The fit now has a fault for one station's Mode A/C stamps, at 50 times the prior of other faults of stamps. So the sampler gives stamps as they came, and its four states of trust are gone. A code above 60,000 ft counts as a squawk.
A reply with no sure altitude counts by its timing, with 3 km of doubt in its height.

**Wrong guess:** that this fault would do for a second make too. The ordinary draws showed no harm. So I took 69 draws of `--focus mode-ac --built makes`, and 19 thin skies in which two stations of five were given offsets of 0.4 to 20 µs.

| how many of a story's stations may be faulty | delivered | wrong reports | in the ellipse |
|---|---|---|---|
| As it was | 33.6% | 0 | 97.0% |
| Any number | 63.4% | 30 | 89.1% |
| Two | 48.9% | 0 | 94.0% |
| One | 39.2% | 0, and 5 in 18400134 | 95.9% |
| **One, and only by this offset** | 38.4% | 0 | 95.8% |

Offsets that are fitted one by one take up a drift of the aircraft. And in 18400134 a make and a misplaced beacon passed for one echo.
So a story with any other fault of a station is told again without the Mode A/C replies. They are kept for the next fit, which may know better. Two offsets end their use for a day.

**What it costs.** Some draws with a second make lose: 18500024 went from 79 to 27%, and 4090000032 from 48 to 30%. Under a thin sky with a faulty station, each fit searches twice.

## A make as one fault

The stations of one make share a value. Offsets that take up a drift of the aircraft differ with their directions. So the search still fits them one by one, and they stand if they agree within 30 m. The day's bar is gone: it rested on the first few replies.

Each cell gives the share delivered, and the wrong reports. Three quarters of the `--focus mode-ac --built makes` draws also have a misplaced beacon. The others are really built thin skies with a second make.

| | 90 focused | 130 more | 150 really built | 400 more |
|---|---|---|---|---|
| Before | 21.7%; 0 | 22.6%; 31 | 62.3%; 0 | 45.7%; 25 |
| No bar | 22.2%; 0 | | | |
| Offsets that agree stand, and the bar stays | 32.4%; 0 | 29.9%; 34 | 64.7%; 0 | |
| Both | 37.6%; 0 | 35.7%; 16 | 66.4%; 5 | 54.3%; 57 |
| And fresh starts use offsets in place of delays | 38.0%; 0 | | | |
| **Both, unless the story also moves a beacon** | | 30.3%; 27 | 65.1%; 0 | 51.5%; 38 |

The last row was run only on the draws whose results "Both" had changed, and was chosen after the wrong reports of "Both" were seen. In 4096005237 a beacon's move stood in for the rest of the make, and 19 reports were wrong.

**What is worse.** Four of those 680 draws have wrong reports, for five before, but they have 65 for 56. 4096006002 has 38 for 24, and 154 for 140 in six disturbed runs. CPU was not timed; such a network's fits may now search twice for as long as its sky is thin.

**Open.** All four have a second make and a misplaced beacon. 0.6.0 delivers nothing in any of them, and has 13 wrong reports in two. The fit weighs one fault beside its story, and never a pair of offsets, so it settles on a false one.
The gate doubts a third to nine tenths of such a track's fixes, and the wrong reports are among the rest. Withholding a track once a twentieth of its fixes are doubted left 7 of 66 wrong reports in five such draws. But it cost 8.6 points of Mode A/C on 110 ordinary ones, and was not kept.
`KnownBug.ASecondMakeAndAMisplacedBeaconCanSpoil…` has two of them.

Of the draws that had lost, 18500024 now delivers 65%, for 0.6.0's 74%, and 4090000032 86%, for its 7%.

# Fits go astray during and after spoofing

**Mended.** Two faults of beacon cells gave the fits wrong paths, and the fits then moved sound sites by hundreds of metres.
The figures are from `stage_bench`, which makes the reports of `wam solve`. The fits' times are single runs on a busy machine.

## Camps, after a step

On `nation-attacked`, seed 55001, the spoofing of 143 stations ends at 50 s with a step back of about 2 µs. The corridor is among them.
From 56 s to the end the fits took 0.55 of a core, where they had taken 0.1. The worst 5 s was 85%, and three Mode S reports were 177 to 210 m off. Four live clusters gave 94, 99, 90 and 65%. 0.6.0 has 98.2%, so the fault was old, and cheaper fits had made it worse.

| second | what happened |
|---|---|
| 50.4 | The regions see the step, and the replies time the clocks anew. Beacons are set aside for 5 s. |
| from 50 | A beacon that both spoofed and sound stations hear splits into two camps, 2 µs apart. Each camp wins some transmissions, so its old filters go on being accepted. |
| 55.4 | Beacons prevail again, by the timer alone. Path biases begin to learn the split. |
| 56.6 | A fit has paths that are 600 to 700 m off, and moves two sound sites by 324 and 818 m. |
| from 57.8 | The false corrections pass for new trouble with GNSS. Upheavals follow each other, and stations are barred. |

A path seeks its clock only after five outliers in a row, and each win of its camp clears them. And `Path::join_majority` heeds only clocks that are over 3 µs apart.

| change, on that seed | worst 5 s, % | inaccurate reports | fits after 56 s, ms a second | false faults of over 50 m |
|---|---|---|---|---|
| None | 85.1 | 3 | 550 | many |
| Beacons are set aside for 15 s | 97.0 | 0 | 440 | many, from 67 s |
| A win in a minority does not clear a path's outliers | 99.5 | 0 | 280 | some |
| Both | 99.5 | 0 | 200 | one station's |
| **An upheaval unlocks the paths of stations whose GNSS is astray** | 99.5 | 0 | 150 | none |

The last is `unlock_paths`. Such a station then finds its clock against the sound hearers. Two live clusters have since given 99.2 and 99.1% on that seed.

It was chosen on one map, so it was then tried on others. These have 120 stations with beacons, of which 15 to 45% are dragged or stepped by 0.6 to 2.5 µs. A quarter of the steps never end.

| | maps | with over two paths 300 ns off, 5 s after the last step | with several sites moved | worst 5 s: mean |
|---|---|---|---|---|
| 500 aircraft: without it, with it | 37 | 3, 0 | 2, 0 | 99.67, 99.66% |
| 30 to 120 aircraft | 76 | 9, 0 | 1, 0 | 97.68, 97.66% |

None had a wrong report. Under thin skies, 500 drags from 901600000 deliver 81.95% without it and 81.94% with it.

**Wrong guesses.** That the fault was rare: it is in one map of ten, but it costs reports only under a crowd. And that the mend would miss a step of clocks that had been sound: the replies find them astray within the 300 ms.
Also unlocking those that are found astray up to 5 s later changed little on the 76 maps (97.84%), and was not kept.

## Sound hearers that lag their cell, during a drag

Seed 61001 delivered 99.6% with that mend, but its fits took 230 ms a second during the attack and 190 after it, and 3.4 s in two seconds. Seed 61102 took 175 and 330. Eight other new maps took 70 to 130, and 30 to 100.

A cell keeps the time of most of its hearers. At the edge of the area, nine of twelve were dragged, and it was the three sound ones that fell behind, by up to 490 ns. Only spoofed stations were kept off their beacons.
So the fit moved sound sites by up to 300 m. One clock was still 430 ns off 10 s after the attack, and one site 290 m off after 18 s.

Now, while a quarter of a beacon's hearers are spoofed and for 5 s after, replies time all of its hearers that they follow well (`note_dragged_cells`). Their paths then say nothing to the fit.
On seed 61001 no site is moved, and from 36 to 64 s the fits take 2.4 s, for 10.3. On 44 maps of 120 stations the worst 5 s is 99.25%, for 99.27.

**Not built.** Denying spoofed stations their vote would keep the cell itself right. But they are named seconds after the drag begins, when the sound filters have already followed it in part.

**What is left.** Under a few aircraft no clock is followed well, so beacons keep the sound hearers, as before. In one map of ten, a fit still moves one site by over 30 m for a while.

**Tests.** `TimeSources.AStepOfSomeHearersOfABeaconMovesNoSite` fails without the first mend, and `NorDoesADragOfMostOfThem` without the second.

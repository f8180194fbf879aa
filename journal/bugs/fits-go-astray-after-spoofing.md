# Fits go astray after spoofing ends

**Mended for this case.** On `nation-attacked`, seed 55001, the spoofing of 143 stations ends at 50 s with a step back of about 2 µs. The corridor is among them.
From 56 s to the end the fits take 0.55 of a core, where they took 0.1. From 61 to 73 s delivery falls to between 77 and 95%. The worst 5 s is 85%, and 16% in the corridor. Three Mode S reports are 177 to 210 m off, at 66.4 s.
Four live clusters gave 94, 99, 90 and 65%, and the last named spoofing again at 66 s, in other places. No other seed has shown it.

```sh
wam sim nation-attacked --seed 55001 --seconds 90 --out run   # Tens of gigabytes.
wam solve run > reports.jsonl
wam score run reports.jsonl
```

The figures here are from `stage_bench`, which makes the reports of `wam solve`.

**Cause.** The fits are given wrong beacon paths. A log of each cell and each fit showed this:

| second | what happens |
|---|---|
| 50.4 | The regions see the step, and the replies time the clocks anew. Beacons are set aside for 5 s (`kBeaconsRecoverIn`). |
| from 50 | A beacon that both spoofed and sound stations hear splits into two camps, 2 µs apart. In one cell they are seven and four. Each camp wins some transmissions, so its old filters go on being accepted. That cell is still split at 69 s. |
| 55.4 | Beacons prevail again, by the timer alone. One station's clock leaps by 2.5 µs, though the replies contradict it. Path biases begin to learn the split. |
| 56.6 | A fit has paths that are 600 to 700 m off. It moves two sound sites by 324 and 818 m. Later fits tell other stories, with up to 34 faults. |
| from 57.8 | The false corrections pass for new trouble with GNSS. Upheavals follow each other, stations are barred, and regions lose most of their replies. Some false faults stand to the end. |

Two rules let the camps last. A path seeks its clock only after five outliers in a row (`kFewestToDoubt`), and each win of its camp clears them. And `Path::join_majority` heeds only clocks that are over 3 µs apart (`kLongestEchoNs`).

**Only guessed.** That it takes camps of about one size, around a beacon that few hear at once, and so is rare. That steps of over 3 µs are safe. That the live clusters failed in the same way: they were not traced.

**Tried,** with one run each on this seed. The fits' times are from a busy machine.

| change | worst 5 s, % | inaccurate reports | fits after 56 s, ms a second | false faults of over 50 m |
|---|---|---|---|---|
| None | 85.1 | 3 | 550 | many |
| Beacons are set aside for 15 s | 97.0 | 0 | 440 | many, from 67 s |
| A win in a minority does not clear a path's outliers | 99.5 | 0 | 280 | some |
| Both | 99.5 | 0 | 200 | one station's |
| **An upheaval unlocks the paths of stations whose GNSS is astray** | 99.5 | 0 | 150 | none |

**The mend** is the last. In `OtherSources::join`, if a station's `gnss.is_astray()` and its home region's upheaval is under 300 ms old, each of its locked paths loses `locked`, `unexplained` and `in_minority`.
It then finds its clock against the sound hearers. Adding the rule for minorities changed nothing more.
With `--disturb` 101, 502 and 803 the worst 5 s is 99.5% too, with no inaccurate report. Without the mend, the first two give 77.2 and 99.4%. On seed 7 it is 99.6% either way, but among the attacked stations 99.1% for 99.6.

Three disturbed runs also gave over 99% and no inaccurate report. On seed 7 the worst 5 s stayed 99.6%, and that of the struck area fell from 99.6 to 99.1%. It keeps no new state.
The existing tests pass. It has not been through the campaigns, or run on a cluster. Look at thin skies, at cells whose hearers are all spoofed, and at repeated upheavals, where it would keep stations from their beacons.
It does nothing for a common step of clocks that were not known to be astray. For those, the cell itself would have to join camps that are under 3 µs apart.

**Test.** None yet. One in `beacon_cell_test.cc` could step seven of eleven hearers by 2 µs, let under half hear each transmission, and ask for one camp within 5 s.

**Which builds.** The worst 5 s in %, and in brackets the reports over 150 m off. The later columns have slightly disturbed input.

| build | as it is | 101 | 502 |
|---|---|---|---|
| 0.6.0 | 98.2 | | |
| 6efb6e8f | 96.2 | 98.9 | 99.4 |
| 202aebbc | 99.2 | 97.1 | 84.6 |
| e3e6aab4 | 84.9 (2) | 77.2 (14) | 99.4 |
| 345796c8 | 85.1 (3) | 77.6 (14) | 99.4 |

So the fault is old, and the changes to the fits made it worse here.

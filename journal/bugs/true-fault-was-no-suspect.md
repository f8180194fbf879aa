# With no beacon, the true fault was not among the suspects

**Found by** an independent tester (a model): `echo_under_ten_aircraft_gives_wrong_positions`, `two_wrong_surveys_give_wrong_positions`, `large_false_altitude_moves_aircraft`.

**How it showed.** An echo of 600 ns among five `gnss` stations, under ten aircraft, put 90 reports in a row up to 596 m off. Two of six stations surveyed 200 m off spoilt 116 of 131 in one world. An encoder 10,000 ft off gave 21 in a row.

**Cause.** `LastingFaults` shares all belief among its suspects. Each time the true fault was missing from them, so a false one was proved and taken out of the clocks.

| fault | why it was missing | fix | wrong, before and after | right, before and after |
|---|---|---|---|---|
| An echo | Eight aircraft acquitted the station within a second, though five stations cannot tell which of them is late. | Only replies with four measurements to spare acquit. | 1,227, 146 | 49,504, 45,487 |
| Two surveys | Suspects were weighed singly. | Among up to twelve stations, each pair of places is a suspect too. | 818, 17 | 24,127, 21,803 |
| A far false altitude | Its effect was taken as linear over kilometres. | While such a fault is likely and not taken out, the clocks that it has moved count as shifted together. | 19, 0 | 43,597, 42,701 |

The figures are of seeds 1 to 200 of the worlds in `tests/pipeline/lasting_faults_test.cc`. The fixes were developed on another generator's worlds.

**Cost.** Forty sound worlds of five or six stations deliver 87.5%, as before.

| what failed | why |
|---|---|
| Withholding while the filter's weather is implausible, which most wrong runs showed | It halved the wrong reports of two surveys, for a third of their right ones, and did nothing for echoes. |
| Ignoring the fit's echoes until a station is acquitted | Worlds with an echo delivered 56% for 80%, and two surveys gave twice the wrong reports. |

**Tests.** `LastingFaults.*`. [Some worlds still fail](lasting-faults-that-remain.md).

# An echo is followed if it begins while an aircraft is unheard, and its replies fit (open)

**Found by** variations of an independent tester's (a model's) `echo_that_begins_is_still_followed`, whose own worlds [are mended](echo-that-begins-with-a-misfit.md).

**Recipe.** Four stations hear a low aircraft, and one of them hears it 300 m late. That begins before the aircraft is first heard, or in a gap of over about 10 s. The aircraft is where a move of its own would explain the delay.

**Seen.** Its reports are off for as long as it stays so placed: 83 in a row by about 180 m in the test. Nine of 28 worlds made for this, with gaps of 20 or 30 s or new aircraft, have runs of 5 to 98, up to 1.1 km off.
Three were looked into. In two the replies fitted. In the third they should have misfitted by 83 m, and the likely cause is that the fit had already put that down to another station.

**Two worlds with one input.** The stations are at (0, 0), (28, 10), (-20, 22) and (-8, -30) km east and north, and 150, 90, 260 and 120 m up.

| world | the aircraft, 1,000 m up | the last station |
|---|---|---|
| with the fault | at (-10.2, -4.5) km | 300 m late |
| sound | about 180 m from there | on time |

The four paths of the two worlds differ by 4 m in all, beyond a common offset, and each arrival has 6 m of noise. To check that, fit east, north and the offset to the first world's paths by least squares.
A product that reports the sound aircraft therefore reports the other. It could only withhold every fix that cannot test one of its stations, which is much of what four stations give.

**Not tried.** These would narrow it, where there is such evidence.

- Other aircraft may show that station's echo. Lanes share nothing, so that must go through the fit, which has no fault that goes by elevation.
- ADS-B shows the shift, but a spoofer could then silence any aircraft that four stations hear.

**Test.** `KnownBug.AnAircraftThatIsFirstHeardByAnEchoThatDoesNotShowIsMisplaced`.

# With no beacon, the clocks learned a lasting error

**Found by** an independent tester (a model): `wrong_survey_without_beacons_gives_wrong_positions`, `one_false_altitude_moves_other_aircraft`, `test_transponder_at_night_spoils_the_morning` and `standing_echo_without_beacons_gives_wrong_positions`.

**How it showed.** Five or six stations under two to six aircraft gave up to 213 wrong reports in a row, up to 1 km off, in ellipses of 90 m.

**Cause.** The region's filter took an error that each reply repeats for noise, and learned it into the clocks. The fit's replies were timed by those clocks, so it missed the fault, or moved a sound station.

**Fix.** `LastingFaults` follows each station's place, twelve or so echoes of each, and each aircraft's altitude through the filter. The gate gets every one that is not ruled out, with what it would have done to the clocks.
A place or altitude that is proved is taken out of the clocks. Under a thin sky a station is moved only if the fit and that proof agree. An altitude that five stations have refuted is not believed when four hear it.

The figures are of commit db898578, on the tester's worlds. The last row is of `bench/odd_networks.py`: the first 100 draws from 900800000 with no beacon, at most ten stations, two to eight aircraft, and such a fault.

| fault | wrong before | after | delivered before | after |
|---|---|---|---|---|
| A survey 300 m off | 1,493 | 0 | 49% | 60% |
| An altitude 3,000 ft off | 594 | 0 | 36% | 25% |
| A test transponder | 335 | 0 | 26% | 22% |
| A standing echo | 593 | 0 | 71% | 48% |
| Odd networks | 216 | 4 | 62% | 56% |

| what failed | why |
|---|---|
| Following the fit's moves, and dropping the evidence at each | The fit moved sound stations by hundreds of metres. |
| Keeping the fit's size of a move that both agree on | In draw 900826546 it was 300 m short, and 32 reports were wrong. |
| Dropping only an upset station's evidence | The faulty one is upset most, so its rivals won. |
| Keeping the weather through an upheaval | It had taken up the fault. An antenna that moved in mid-run gave 54 wrong reports in five worlds, for none. |
| Acquitting a station as soon as eight aircraft have taught its clock | Draw 900822433 had 91 wrong reports. It stays only for regions with over 30 aircraft. |
| Weighing every fault at a busy cold start | 220 stations took ten times the CPU for 2 s. |

**Open.** An echo that begins in mid-run gave 9 wrong reports of 13,000, all in one of 24 worlds. It has no test. A second lasting fault is allowed for only as far as the replies cannot see it. Proof can take minutes, and reports are withheld meanwhile.

**Test.** `OddNetworks.ClocksThatFewAircraftTimeHideNoFaultySite`.

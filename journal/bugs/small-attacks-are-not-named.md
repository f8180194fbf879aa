# A small attack is named late, briefly or never (open)

**Found by** `bench/interference.py`, and an independent tester (a model).

**How it shows.** At 20 stations, an area of spoofed ADS-B is named in four or five runs of ten. A jamming of five stations for 40 s has been shown for 8 s.

**Cause.** An area takes three stations or four aircraft. In the recipe's ten runs, each attack on four aircraft or more is named within 10 s, and the other six strike two at most, which mark out no area.
A good oscillator hides a station's jamming. Each spoofed aircraft is still flagged.

**Mended in part.** Stations and aircraft were counted only apart, and now also together (`Interfering.TwoStationsAndThreeAircraft…`). Lower thresholds were not tried: they would name chance as attacks.

**Recipe.** `bench/interference.py --stations 20 --seed 9100001` names four of ten.

**Test.** `KnownBugOfInterference.AnAttackOnThreeAircraftAloneIsNotNamed`.

# A small attack is named late, briefly or never (open)

**Found by** `bench/interference.py`, and an independent tester (a model).

**How it shows.** At 20 stations, an area of spoofed ADS-B is named in four or five runs of ten. A jamming of five stations for 40 s has been shown for 8 s.

**Likely cause.** An area takes three stations or four aircraft, which are counted apart, and such attacks often strike fewer. A good oscillator hides a station's jamming. Each spoofed aircraft is still flagged.
No fix was tried: lower thresholds would name chance as attacks.

**Recipe.** `bench/interference.py --stations 20 --seed 9100001` names four of ten.

**Test.** `KnownBugOfInterference.AnAttackOnTwoStationsAndThreeAircraftIsNotNamed`.

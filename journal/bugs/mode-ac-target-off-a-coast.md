# A Mode A/C target off a coast is reported kilometres from any aircraft

**Open.** Found in one of 6,000 draws of `bench/odd_networks.py --attack drag`, 900052482: six stations along a coast, and 21 aircraft.

**How it shows.** A target with no altitude, squawk or height has three reports, 2.8 to 3.4 km from the nearest aircraft, in ellipses of 110 m. The first comes before the drag begins, so the attack is not the cause.

**Cause.** Not traced. The nearest aircraft has Mode S, flies at 4,800 m and is heard by the same stations, so this may be its Mode A/C replies at a wrong height.

**Test.** `KnownBug.AModeAcTargetOffACoastIsReportedKilometresAway`.

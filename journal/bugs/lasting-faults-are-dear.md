# A large network under a thin sky takes many times the CPU of 0.5.0 (open)

**Found by** an independent tester (a model).

**Recipe.** Simulate 60 s with `network.stations = 220`, `traffic.aircraft = 30`, `clocks.gnss_share = 1`, `clocks.declare = 1` and `beacons.share = 0`, and time `wam solve --threads 1`. It takes about 10 s, and 0.5.0 between 1 and 2 s.

**Cause.** So few aircraft acquit few stations. Each of the seven regions then weighs the place and the echoes of up to 64 stations at every review and every stitching, and copies their effects for the gate. A profile puts most of the time there. It is what [keeps such skies right](clocks-learn-a-lasting-error.md).

**Tried.** Weighing a fault with one number in one dimension is kept. That build took 9 and 11 s, beside 14 and 13 s before it, on a busy machine. Weighing once for each region, and copying only what a piece feels, saved under 8% more, and was dropped.
Copying only the effects that a piece needs, and setting priors up once for each site, is kept too: 13 s for 17 s on a busy machine, where 0.5.0 took 1.5 s.
Weighing less often was not tried, since the gate would then go by stale doubts.

**Test.** None, since it would have to time the processor.

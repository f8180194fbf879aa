# Standard turns under one radar rename a Mode A/C aircraft (open)

**Found by** an independent tester (a model): `ordinary_turns_rename_mode_ac_aircraft`.

**How it showed.** Lone aircraft in holding patterns changed id 7 times in 1.1 hours under a radar of 4.8 s, and 29 times under one of 10 s.

**Likely cause.** The track is lost in the turn. Its successor is compared with it along a straight line, and has no squawk yet. No fix was tried.

**Test.** None yet. Twelve such turns under a radar of 10 s kept their ids with the ideal clocks of the unit tests.

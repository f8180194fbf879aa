# A selected altitude is taken for a registration (open)

**Found by** an independent tester (a model): `true_selected_altitude_taken_for_a_registration`.

**How it showed.** Since registrations are told apart, 10 of 38 panel altitudes are left out if the FMS altitude differs.

Each such frame is, bit for bit, also a well-formed register 2,1, and a reply does not name its register. So one frame cannot decide, and leaving it out is safe in both worlds.
The standard pressure setting is no proof: registrations that end in `XU` give it.

**Fix, in part.** Such a frame is taken if it has the FMS altitude and the pressure setting of the aircraft's last 4,0, as when the crew has only turned the panel.
It is still left out if no earlier 4,0 had both, so an aircraft that is first heard with such a pair has none until the pair changes.

**Tests.** `Downlink.ASelectedAltitudeThatSpellsARegistrationIsBorneOutByTheLast`, and `KnownBug.ASelectedAltitudeThatAlsoSpellsARegistrationIsLeftOut`.

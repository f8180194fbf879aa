# A selected altitude is taken for a registration (open)

**Found by** an independent tester (a model): `true_selected_altitude_taken_for_a_registration`.

**How it showed.** Since registrations are told apart, 10 of 38 panel altitudes are left out if the FMS altitude differs.

No fix was tried, and it has no test yet.

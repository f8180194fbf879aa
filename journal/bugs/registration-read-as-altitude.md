# A registration was shown as a selected altitude

**Found by** an independent tester (a model): `field5/registration_read_as_selected_altitude`.

**How it showed.** All 29 reports had 15,200 ft for the selected 29,000.

**Cause.** A short registration in register 2,1 ends in zeros just where 4,0 has its reserved bits. Only 5,0 and 6,0 were weighed as rivals, and the flight cannot bear out a 4,0.

**Fix.** Bits that also spell a registration are left out, unless the panel's and the flight management system's altitudes are equal. Without that exception, 27,000 ft in both was lost.

**Cost.** None of the 3,105 real frames of pyModeS that have the shape of 4,0. An aircraft with two different altitudes and no mode bits can lose its 4,0.

**Tests.** `RegisterChoice.ARegistrationIsNoSelectedAltitude` and `AnAltitudeThatBothPanelsHoldIsNoRegistration`.

# Heavy standing multipath, and stations named wrongly or not at all (open)

**Found by** campaigns with reflectors of up to 400 ns at half of the stations, and with `frame_stamp`.

**How it shows.** In the first 90 s on 20 stations, the 95% ellipse holds as little as 86%. Sound stations are named `misplaced`: on four maps
of 220 stations, 13 times where release 0.3.0 did 29 times. A station that misstamps only Mode A/C is [made harmless](mode-ac-misstamped.md), but not named.

**Cause.** An echo that is not yet learned is in no stated error, and a wide one fits a wrong survey. Calibration samples no Mode A/C reply.

**Tried.** A station is now moved only if its beacons' paths agree, which halved the namings. Asking for two aircraft made echoes slower to learn: the
ellipse's mean over twelve maps fell from 95 to 93%.

**Tests.** `KnownBug.HeavyStandingMultipath...` (two), `KnownBug.AStationThatMisstampsOnlyModeAcIsNotNamed`.

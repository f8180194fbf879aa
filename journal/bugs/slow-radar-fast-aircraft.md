# No track under a slow radar, or at supersonic speed

**Found by** an independent tester (a model): `engine/mode_ac_under_a_slow_radar` and `engine/mode_ac_supersonic`.

**How it showed.** A Mode A/C aircraft that eight stations heard was never reported if its one radar turned in 12 to 15 s, or if it flew at 550 m/s.

**Cause.** A track needs three passes, and a run of plots could span only 24 s and 6 km, at 450 m/s. A new track also assumed 120 m/s, as one standard deviation.

**Fix.** If that search fails, a second one takes only certain plots, over 32 s and 24 km, at 700 m/s. A new track's spread of speed covers its run's.

**Test.** `ModeAc.SoIsOneThatTurnsInFifteenSeconds`, `ModeAc.ASupersonicAircraftIsReported`.

**Cost.** Delivery stayed within 0.1 point, or rose, on six scenarios. The processor time was not measured.

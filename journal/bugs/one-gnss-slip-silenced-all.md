# One GNSS receiver's slip silenced a whole network

**Found by** an independent tester (a model): `one_gnss_slip_silences_all`.

**How it showed.** One of 16 stations was 1 ms ahead for 7 s, under aircraft with no ADS-B. There was no report for up to 70 s.

**Cause.** That stamp left the solver with no place, so every station of the reply was blamed, and all clocks were lost. A new start waited for 200 failed replies, and then for GNSS to be trusted again.

**Fix.** A reply with no place is placed by a few of its stamps, and those over 100 µs off are blamed alone. A region with no clock in use for 3 s starts again after 20 failures. GNSS that is not trusted still says where to look.

**Cost.** None measured. The script's longest silence is 0.3 s, as with no slip.

**Tests.** `TimeSources.AGnssReceiverThatSlipsByACodePeriodSilencesNoOther` and `TimeSources.ARegionThatLosesAllItsClocksFindsThemAgainByGnss`.

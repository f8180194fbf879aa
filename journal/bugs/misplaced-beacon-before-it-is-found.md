# A misplaced beacon is followed until it is found (open)

**Found by** campaigns with `misplaced_beacon`, and with a lone beacon on eight stations.

**How it shows.** On `small`, 10 of 5,175 reports in the first 10 s were over 150 m off, seven of them in the first 2 s. Release 0.3.0 had 6 of 4,310. With a lone
beacon 200 m off and 20 aircraft, 115 to 640 reports were, before it was found. With under three aircraft it is never found. The verdict is fit meanwhile.

**Cause.** Nothing contradicts the beacon yet, and the verdict knows only what calibration has found.

**Tried.** [Finding it sooner](misplaced-beacon-moves-the-network.md) ended the lasting error, but not this. Withholding until aircraft have borne out
every lone beacon would silence sound networks at night.

**Test.** `KnownBug.ALoneMisplacedBeaconIsFollowedUntilSeveralAircraftHaveBeenSampled`.

# A joined feed can miss a slot, or show one more report of a slip, as a centre returns (open)

**Found by** `TwoCentres.AreNeverWorseThanTheBetterOne`, in a campaign from seed 100001 that was not finished.

**Recipe.** Run it with `WAM_JOINING_SEEDS=1`, and `WAM_JOINING_FIRST_SEED` of 100178 or 109169 (one or two slots are missed) or 101305 (one wrong report).
Each lies within 200 ms of a centre's or its stations' return.

**Cause.** Not traced. No test expects the failure yet.

The campaign has since finished: 3 of 10,000 seeds fail.

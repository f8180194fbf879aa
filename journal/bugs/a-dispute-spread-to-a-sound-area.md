# A dispute spread to a sound area

**Found by** an independent tester (a model): `far_dispute_spreads_to_a_sound_area`. One centre had a slip in the east, and the other lost its western stations. None of 91 right western reports was shown.

**Cause.** Agreement on the west lapsed after 11 s. The disputed stations were then most of those that had been tried, so the dispute covered all.

**Fix.** Agreement does not lapse during a dispute.

**Cost.** Only an edit or a new difference then ends it, so a fault that begins where the other centre is blind is shown, as one centre's would be.

**Test.** `ChoiceOfCentre.ADisputeDoesNotSpreadToAnAreaWhereTheOtherGoesBlind`.

# Two small edits ended a dispute

**Found by** an independent tester (a model): `two_small_edits_forget_a_dispute`. With the right centre blind, one station was moved by 1 m at each. All 121 reports that followed were 500 m off.

**Cause.** A dispute was dropped once both descriptions had changed, however little.

**Fix.** A centre that is kept out counts as changed only if an edit moves the disputed sites by a quarter of their distance from the other's.

**Cost.** A centre that is mended in small steps stays out until the pictures or the sites agree, or ADS-B bears it out.

**Test.** `ChoiceOfCentre.ASmallEditOfEachCentreDoesNotEndADispute`.

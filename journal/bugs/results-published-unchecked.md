# A result was published without a second copy (N1)

**Found by.** A reading of the code, and an independent tester (a model): `record/one_lane_copy`.

**How it showed.** A wrong copy of a lane or tile got out if the other was down or 60 ms late. With `--lane-copies 1`, a failure
also cost 2 s of silence.

**Cause.** Two copies cannot both be compared and survive a loss, so comparing gave way.

**Fix.** Three copies run wherever there are three nodes, whatever the setting says, and a result needs two. A unit with fewer
than two other copies starts from the checkpoint, and a slow node lets go only of what two others run. A lone result counts only
on a lone node, and on the last node of its engine in a rolling upgrade. A copy and the node that it was made from still pass as
two for up to 4 s, if the third is absent.

**Tests.** `Dispute.AWrongCopyIsNotPublishedAsAnotherNodeFails`, `Ballots.*`. The planted bug `publish_a_lane_without_comparing`
is again the original one, which takes the first result. The `Moving` tests now count three copies where they counted two.

**Cost.** Half as much again for lanes and tiles: 0.12 core at the peak by [the earlier measurement](../lane-copies.md), and a
like share of a large cluster's capacity. With one node of three dead, reports go at the pace of the slower of the others.

**Also.** `tests/faults/run wrong-tile` failed on `small` (N36), and now passes. That map has few tiles in use, so the likely
cause is that the victim did not run one. It now runs all.

# A step of the feed's clock made a whole part of a gap `.incomplete` (open across a reboot)

**Found by** an independent tester (a model): `gap.py --down --slow`. No release had it.

**How it showed.** The feed's machine was an hour slow, and was put right during a gap. A centre that had been unheard for a minute gave all its reports, but its part was named `.incomplete`, with an error in the log.

**Cause.** For such a centre, the gap's start is also [counted back from the present](gaps-were-bounded-by-times.md). That interval was measured by the wall clock, so the gap seemed to begin before the centre's history did.
The gap's end was measured in the same way, and there a step forward could cut a part short while the picture's own time was slow.

**Fix.** Both instants are kept with the time since boot and the boot's id. Within one boot, the wall clock is not used.

**Still open.** Across a reboot only the wall clock is left. A clock that was put forward then looks just like a picture that was dated ahead, for which reports may truly be lacking. So the part is `.incomplete` if the step reaches past the centre's oldest report or a break.

**Cost.** 45 bytes in a joined file's bookmark.

**Tests.** `GapUnderWrongClocks.IsWholeForACentreThatWasNotHeardThoughTheFeedsClockIsPutForward` and `IsWholeThoughTheFeedsClockIsPutForwardBeforeTheFetch`. `KnownBug.AWholePartIsIncompleteIfTheFeedsMachineRestartsWithItsClockPutForward` has the rest.

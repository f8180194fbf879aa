# A tick said fit amid a stop

**Found by** a reading of the code.

**How it showed.** A tick that was proposed in a stop was stored as fit, and the unfit verdict after it was dated from that tick.

**Cause.** The judge noted the gap before a tick, and then judged afresh by that one tick, whose proposer knew of no fault yet.

**Fix.** `no_reports` stands, with the stop's date, until ticks have come for 500 ms.

**Test.** `Judging.TicksThatWereProposedAmidAStopAreUnfitSinceItBegan`.

**Cost.** A stop of 1 s that no proposer noticed is unfit for up to 1.5 s more.

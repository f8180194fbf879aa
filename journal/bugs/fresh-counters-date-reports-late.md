# Counters that agents had just set were taken for UTC

**Found by** an independent tester (a model): `deployment/fresh_counters_date_reports_late`.

**How it showed.** Reports were dated 40 to 60 ms late, and the 95% ellipse held half of them.

**Cause.** An agent sets its counter when it reads its first frame. All were late by the receiver's buffer, and so agreed.

**Fix.** Only stamps that agree as closely as GPS time does may lie after the quickest hand-over.

**Test.** `UtcTie.CountersThatAgentsHaveJustSetAreNotTakenForUtc`.

**Cost.** None that was measured.

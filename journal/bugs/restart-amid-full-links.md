# A node that restarts amid full links stops reports (open)

**Found by** an independent tester (a model): `kill_amid_full_links`.

**How it showed.** Hold each of three real nodes' links to 52% of its need for 10 s, under 60 agents. Kill one node 3 s into that, and start it 3 s later.
In 6 spells of 21 the feed was silent for up to 4.6 s, or reports were up to 2.6 s old. With no kill, none of 8 was. Nothing is lost.
Since the [second mend of full links](half-links-stall-consensus.md), one spell of six had reports up to 2.0 s old, and the longest silence was 1.4 s.

**Causes,** as far as two traces of the simulation show. Ticks wait for up to 3 s from the kill, when the two links that remain carry everything. And as the node returns, cuts put nothing off for
half a second at a time, though every tick is shed whole: the shedder ends rationing once publishing has stood still for 1 s, unless links count as full at that moment.
What the returning node fetches is not rationed either.

**To try.** Keep rationing for as long as links were lately full, and hold back a node's catching up meanwhile. Neither has been tried.

**Test.** `KnownBug.ANodeThatRestartsAmidFullLinksCanStopReports`.

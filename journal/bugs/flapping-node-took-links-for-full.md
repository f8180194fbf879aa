# A flapping node took its own broken links for full ones

**Found by** the simulation: seeds 8816392 and 8817883 at cbce0b06, the two failures of 10,000.

**How it showed.** One node lost all its links every few tenths of a second, on links with ample room. It put its agents' receptions off, so they missed their reports and were saved 3 to 8 s later, as backlog. Nothing was lost.

**Cause.** A sender counts as choked when two nodes see its messages queue, or one if only one other is in reach. As the flapping node came back, one peer was in reach, and its messages had waited. So that peer counted as choked, and the gateway closed.

**Fix.** For 200 ms after the number in reach has changed, and for 1 s after none was, a node's own word about a peer is enough only if that peer hears no third node either.

**Tried.** The same rule for a peer's word about this node. It is not needed, and it made seed 1 of `NarrowLinks.ABacklogThatFillsThemPutsNoFreshTrafficOff` fail. [That bug](backlog-on-its-way-puts-traffic-off.md) shows in 6 or 7 seeds of 200 with either rule, or with none.

At first the rule had no limit in time. An independent tester (a model) showed with `full_links` that, with the link between two of three nodes cut, full links then went unnoticed: 4 s of silence, and reports up to 7.5 s old. With 1 s after every change, another showed with `more_links` up to 12 s of silence on full links while one pair's link flapped. With the present times that was 1.5 s at most, in five spells, and 1.2 s with no such rule. Three more spells, on cores with no idle time, had under 1 s of silence, but 2 to 26 reports up to 1.7 s old.

**Tests.** `Links.OnePeersQueueCountsOnceTheReachHasSettled`, and `AmpleLinks.AreNotTakenForFullByAFlappingNode`. Of 150 seeds of the latter, 37 were over the limit before, and one is now.

**Cost.** Links that fill just as two nodes lose each other are noticed later, which can add a few tenths of a second of silence.

**What remained.** That one seed. With the first form of the rule, 1 of 300 runs of the seeded runs' own flaps had a wait of 4.3 s, where 29 had.

**Seed 194, which waited 5 s.** The flapping node had heard only one peer for over 200 ms, and then got that peer's held-back messages in one burst. For 10 ms the peer counted as choked, which is remembered for 2 s, and the gateway closed at its next slow block.
Twelve receptions were put off, and their agent waits seconds before it sends backlog. A node's own word now counts only once the queue has stood for 100 ms.
Of about 800 further seeds one, 733, still waited 4.6 s.

**The last seeds.** Other changes moved 733, and seeds 1050, 1078 and 1189 then waited 3.3 to 5.6 s. In all three the link broke again just after its burst. The last message's wait stayed on record, and so the queue seemed to have stood for 100 ms.
Only a message that comes 100 ms later now shows that. Seeds 743 to 1742 had those three, and now have none. That would happen by chance once in 20, but the three that were traced no longer fail. The known bug's test is gone, and its seeds are passing cases.

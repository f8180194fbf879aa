# A feed on a late link dropped sound nodes, or could not connect

**Found by** an independent tester (a model): `late_link_feed_cycles`.

**How it showed.** At 0.85 s each way a node was dropped every few seconds, and displays had gaps of 3 s. From 1 s each way no new line opened, so displays went dark for good.

**Cause.** A feed gave up a dial after 2 s. Its other waits were shorter than a round trip too. It took the length of the link for a doubt about the time, and so hung up on a
line every 3 s, sooner than the last one could return.

**Fix.** Every caller but a node waits as long as a station does. Each line's round trip is measured, and its waits last at least two. Only lateness beyond a round trip is
doubted, and one line at a time is dialled again for that. With delayed packets, the longest gap of a display is now 0.7 s at 0.85 s each way, and was 0.2 s at 1 s.

**Test.** `Publishers.OnALateLinkOneThatIsHeldUpForARoundTripIsKept`, `Publishers.WhenBothWereHeldUpTheLaterIsKept`, `Publishers.AskingTheTimeTwiceLeavesOneLineServing`,
`FanOut.TheLengthOfALinkIsNoReasonToDoubtTheTime`, `Link.ADiallerOutwaitsALinkThatIs2SLateEachWay`.

**Cost.** An unreachable node is named in the log after 6 s, not 2. Beyond a round trip of 200 ms, a third node is dialled later.

**Still open.** At 2.05 s each way standard output has gaps of 3 s, and displays of up to 13 s. Nothing shows which way a link is late, so the whole round trip counts towards the 5 s after
which a report is withheld (`KnownBug.ADisplayOnALinkThatIs2SLateEachWayMissesCurrentReports`). Halving it would show stale reports on a link that is late one way:
2.5 s each way, and 5 s towards the feed alone, give the feed the same messages at the same times. Only its wall clock could tell them apart, and that is allowed to be wrong.

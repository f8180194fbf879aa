# A lasting delay before every agent dates reports late (two worlds)

**Found by** an independent tester (a model): a variant of `t2/late_backhaul_misdates`.

**How it showed.** With a steady 0.7 s between every receiver and its hand-over, airliners are 170 m off. It takes a file whose links are all that
slow, or agents that read distant receivers.

**Cause.** Stamps that were over 300 ms behind all hand-overs were taken to be slow.

**Fix.** Disciplined stamps are believed up to 750 ms behind. They are believed further by as much as the links were seen to fall behind: a step back of the stamps would have shown, unless they had a gap.

**Tests.** `UtcTie.DisciplinedStampsAreBelievedOverLinksThatAreAllLate` and `OverLinksThatAllFallBehindForGood`.

**Two worlds** remain from a cold start. Take a world whose stamps are right and whose links all take d longer. Let everything in it happen d later, with prompt links
and stamps that are d slow. Every stamp, hand-over and tick is the same in both, since nobody knows when a beacon or an aircraft sends. That the clocks agree with each other holds in both too.

So the likelier is chosen. Below 750 ms it is the links: such links exist, and disciplined clocks hardly all err by a part of a second. Above, it is the stamps: GPS time can be whole seconds off,
and an agent beside its receiver has no such delay.

**The safe side.** Each island's distance to the other world is its doubt. The way flown in that time widens the ellipse, and a report that could be 150 m off is withheld.
What was seen to happen leaves no doubt: links that fell behind with no gap in the stamps, stamps that stepped back, and crystals that drifted.
Stamps that were seen to step back by under 750 ms were still believed, and are not now.

**Tests.** `UtcTie.TheDoubtHoldsBothSlowStampsAndLinksThatHaveAlwaysBeenLate`, `NoDoubtComesOfWhatWasSeenToHappen` and `Dating.`.

**Free counters** have no stamps to set against the hand-overs, so no doubt can be measured, and withholding would silence every such network. Their reports have `time_unchecked`, in every format but SBS and
feed protocols before 4. `UtcTie.TimeByCountersIsSaidToBeUnchecked…` builds both worlds, and finds their receptions equal. An agent could also measure the round trip to its receiver. That is not built.

**Beyond 875 ms.** Withholding there failed `field/gps_time_a_second_slow` and `audit/clocks_behind_utc` (31% and 15% delivered), which 0.4.0 passed. Their input is just that of right stamps behind links that are all 0.9 to 2 s late.
Such stamps are now set aside: reports go by the hand-overs, have `time_unchecked`, and the verdict is degraded by `not_tied_to_utc`. **If it is the links that are late, airliners are then 250 to 500 m off, under that flag,** where they were withheld.
The test's cases of 900, 1,000 and 2,000 ms also assert the flag, and an ellipse that covers the way flown, which CAT020 and older feeds carry. SBS leaves such reports out. Setting stamps aside only where all hand-overs agree to 3 ms, as no queues do, kept both safe, but failed both scripts, whose links take 10 to 80 ms.

The limit is where the stamps had always ceased to be believed: two hops by satellite, and a margin.

**Outputs with no flag.** With free counters the distance is unknown, so CAT020 and older feeds get [errors that cover 1.5 s](../outputs-without-flags.md), and no more. SBS gives no time of the reply (`Writer.SbsGivesNoTimeOfReplyThatIsUnchecked`).

**Cost.** Airliners get no reports in either world from about 550 to 875 ms, even where the likelier choice was right.

**Not taken.** Counting the whole way as one standard deviation, under the usual limit on the ellipse, would have silenced airliners from 230 ms.

**Stamps are no longer set aside.** The brief asks for nothing rather than a guess, and a flag does not make a position right. From 0.6.0 a report that the doubt could put 150 m off is withheld however long the delay is.
The test's cases of 900 ms and more had demanded the flagged report, and now demand that it is withheld.
The cost is that receivers whose stamps are all a second slow give no reports of airliners: `field/gps_time_a_second_slow` and `audit/clocks_behind_utc` fail again. They have the input of links that are a second late.
An agent that measured a short round trip to its receiver could tell the two apart. That is not built.

# A Mode S emergency expired while every pass of the radar drew it

**Found by** an independent tester (a model): `emergency_expires_while_it_is_sent`. 0.5.0 has it too.

**How it showed.** One radar asked for the altitude and, 8 ms later, the squawk. En route, all 20 aircraft lost their 7700 after 60 s. With 2 ms between the two, most never showed it.

**Cause.** The lasting alert made both replies wanted, so both were queued. Once the first was solved the second was dropped, and did not renew the squawk as one that was never queued does.
And any reply within 2.5 ms of the last was taken for a late copy of it, whatever its bits.

**Fix.** A reply that is dropped from the queue renews the squawk. Only the same frame is a copy, which also mends an altitude that comes second.

**Test.** `ModeSHeights.BothAnswersOfARadarsPassAreHeardHoweverCloseTheyCome`.

**Cost.** None that was measured.

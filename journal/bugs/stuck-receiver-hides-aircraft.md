# One stuck receiver hid an aircraft

**Found by** an independent tester (a model): `clients/stuck_receiver_hides_aircraft`.

**How it showed.** A station repeated one aircraft's DF11 10,000 times a second. That aircraft got 3 to 5 of 18 due reports.

**Cause.** An address had 96 places for waiting replies, for all stations together, and the newcomer was refused.

**Fix.** A station may hold 64 of them with replies that it alone heard. While it does, it joins no other group of that address either: it has a stamp near
enough to any reply, and would put a wrong one into each.

**Test.** `ModeSBounds.AStuckReceiverHidesNoAircraft`, at three rates.

**Cost.** None on the scenarios in [the interferer's entry](interferer-stalls-the-feed.md). A station that alone hears over 50 wanted replies a second of one
aircraft misses some of them.

# Links with half the room stall consensus (open)

**Found by** an independent tester (a model): `half_links_give_silence`.

**How it showed.** With each node's link held to 52% of its need, the feed was silent for up to 9 s, and reports were up to 6.2 s old.

**Likely cause.** Uploads cross a link before they are refused. No fix was tried.

**Test.** None yet.

# The browser test failed now and then

**Found by** `Console.browser`, in one of four runs on a busy machine.

**How it showed.** After n1 was killed, the page did not say "from n2" within 5 s.

**Cause.** Since [the fix for hung nodes](console-old-picture-as-live.md), the page asks all other nodes at once and takes the first fresh picture.
That is n3's about as often as it is faster, and either is right. The test still expected the order of the list.

**Fix.** The test accepts either node, within the same 5 s. `scripts/test` now ends with the names of the tests that failed, since the end of its output is all that some CI logs keep.

**A second cause,** in one of about 20 runs: to show that a station's hostile name had not set the page's title, the test required the title `wam`. That
starts with the verdict unless it is fit, and it was `DEGRADED`, as it is for a second after this sky's start. The test now allows that word, and the name also sets a flag that nothing clears.

**Cost.** None.

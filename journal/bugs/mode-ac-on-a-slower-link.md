# A Mode A/C aircraft whose fifth station was on a slower link was never reported

**Found by** an independent tester (a model): `mode_ac_on_mixed_links_is_never_reported`.

**How it showed.** Five of twelve sound stations hear each aircraft, one of them over a steady link of 400 ms. Of 30 aircraft, 22 had no report in 80 s, and 95 of 419 slots were filled.

**Causes.** A reply has its turn when the prompt links have delivered, and its four receptions are then left over.

1. A blind search began only from a reception whose turn it was, and only if that was among its reply's first two. So a late fifth started none, unless its station was one of the two nearest.
2. The leftovers of a station that was not pooled were dropped at their turn, so with dense radio nothing waited for a slower link.

**Fix.** All leftovers wait, and those that have had their turn do not count among the first two. The search starts from the late reception, so each group that it tries has something new.
Now 417 to 419 of the slots are filled, with one, two or four slow links of five, and with a link of 700 or 900 ms.

**Test.** `SlowLinks.AModeAcReplyWaitsForItsFifthStation`.

**Cost.** Two seeds of 45 s each, with no false report before or after. Mode A/C delivery in the worse seed went from 98.57% to 98.60% in `late-links`, and from 97.30% to 97.22% in `corridor-half`.
It did not change in `ordinary-day` or `formations`.
Solving `dense-radio` takes the same CPU.

For a time one of the test's ten cases gave half of its reports, as [five sound stations](five-sound-stations-lose-mode-ac.md) did.

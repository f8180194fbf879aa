# The console showed an old picture as live

**Found by** an independent tester (a model): row 1 of `console/README.md`.

**How it showed.** With two nodes paused, the picture came back in colour about 6 s in, and its stated age stayed 4 s too low.

**Cause.** The page asked the nodes one after another, and dated the first answer when the last had timed out.

**Fix.** Each answer is dated by when it was asked for. The other nodes are asked together, and a node that answers waits half a second for them at most.

**Test.** `Console.browser` (`test_hung_nodes`).

**Cost.** None.

# The documents contradicted each other (N38)

**Found by** a model that listed the promises without having written the code.

**How it showed.** Fourteen pairs of statements disagreed: on leaps of `seq`, the signal for stopping the next node, what a lone node survives, the ceiling for balloons, a misplaced beacon's hearers,
the size of a pack, and others.

**Fix.** Each was checked against the code, and the wrong one rewritten. The all-clear is the only signal for stopping the next node.

**Test.** None can read prose. **Cost.** None.

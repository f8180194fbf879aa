# One flipped bit in a recent cut stopped a lone node for good

**Found by** an independent tester (a model): `storage/lone_node_flipped_cut`.

**How it showed.** It never settled a tick again.

**Cause.** A node must link every cut since its checkpoint, and a lone one has nobody to ask.

**Fix.** As it starts, it tries each bit of a damaged cut against the checksum, and writes the cut again. Wider damage,
or a cut of over 64 kB, still needs a restore.

**Test.** `Recording.ALoneNodeMendsAnyFlippedBitInItsRecentCuts`.

**Cost.** A lone node reads its last two spans of cuts twice as it starts.

**Rejected.** Going on from before the hole, which would drop acknowledged receptions.

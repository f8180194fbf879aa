# Replacing a node could leave two zones

**Found by** an independent tester (a model), by reading.

**How it showed.** While a voter retires, a node without a vote may be the only other one in a third zone. `wam replace-node` could move that node into
the zone of another voter, which `wam retire-node` would have refused.

**Cause.** `move_node` compared zones only between voters.

**Fix.** Both changes count the zones of the nodes that stay, in one function, and refuse to go below three. It costs nothing.

**Test.** `Replacing.KeepsTheZoneThatALeavingVoterHandsOverTo`.

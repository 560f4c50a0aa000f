# A write waited for a node that had been drained

**Showed** as a wait of 430 ms in `store.Membership.NoWriteWaitsForATimerWhileNodesAreAddedAndDrained`, once another change had redrawn its timing.

**Found by** that test.

**Cause.** A node checked a user's rights with the last leader of the catalog that it had asked, though its map no longer had that node.

**Fix.** The router forgets a leader that its map has named and names no more.

**Cost.** A look at the map for each call.

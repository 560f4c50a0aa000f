# A node that a restore had left out displaced the new node with its ID

**Showed** as `store/left_out_node_has_a_reused_id`. The others vouched for it, and the two took each other's connections.

**Found by** a tester (model) of an earlier fix.

**Cause.** A restored catalog gives out IDs again, and nothing else told two nodes apart.

**Fix.** The map has a random *admission* for each added node. Such a node compares its own with the catalog's when it starts, and when it is refused. If they differ,
it notes that in the file `superseded` and exits, and it does not start on that folder again. An appeal with another admission is not granted.

**Tests.** That case. It used to ask only that the node stays out, and now also that it ends, whether or not it had been refused before.

**Cost.** 12 bytes in the map for each added node, in catalog format 4, and one read of the map when such a node starts. Until the catalog has answered that, the two are
[twins](../../docs/internals/replication.md#returning-replicas).

**Tried.** Keeping the store shut is not enough, as the process still pings and greets its peers. Comparing addresses misses a new node on the old one's machine.

**Since then,** [a restore makes a new cluster](../copies.md), which has replaced the guesses about added nodes.

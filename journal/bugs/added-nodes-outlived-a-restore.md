# Nodes that were added after a backup undid writes saved after its restore

**Showed** as `store/nodes_added_after_the_backup`. Two added nodes elected a leader of their own, and a restored node later took its log.

**Found by** a tester (model) of the operator's commands.

**Cause.** They have no backup, so they keep the later history, and are a majority of some of its groups.

**Fix.** Each node keeps its last map in its log, and hears no node that it doesn't list until the catalog or a peer knows of it. One that all deny stops serving.

**Tests.** That case, `store.Founding.NodesThatWereAdded...`, and `...ANodeThatSleptThrough...` for what must still work.

**Cost.** Each new map is logged on every node. A node that missed an addition needs one peer that didn't. In a backup from 0.2.0 only the catalog's replicas have a map
(`store.Release.ItsBackupIsRestored...`), so the manual says to stop the added nodes first.

**Tried.** At first a node heard every ID up to the highest that it knew, and one that was shut out kept appealing. The next `tarn add` then let the
forgotten nodes back in, as a tester (model) of this fix found (`store/add_after_a_restore`, `store.Founding.AForgottenNodeIsNotHeard...`).
Refusing a leader of another lineage lost: both histories have a majority, and a restored node may hear the wrong one first.

**Since then,** [a restore makes a new cluster](../copies.md), which has replaced the guesses about added nodes.

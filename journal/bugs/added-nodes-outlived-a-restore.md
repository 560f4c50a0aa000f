# Nodes that were added after a backup undid writes saved after its restore

**Showed** as `store/nodes_added_after_the_backup`. Two added nodes elected a leader of their own, and a restored node later took its log.

**Found by** a tester (model) of the operator's commands.

**Cause.** They have no backup, so they keep the later history, and are a majority of some of its groups.

**Fix.** Each node keeps its last map in its log, and hears no node with a higher ID until the catalog or a peer knows of it. One that all deny stops serving, and
asks again every 2 s.

**Tests.** That case, `store.Founding.NodesThatWereAdded...`, and `...ANodeThatSleptThrough...` for what must still work.

**Cost.** Each new map is logged on every node. A node that missed an addition needs one peer that didn't. In a backup from 0.2.0 only the catalog's replicas have a map
(`store.Release.ItsBackupIsRestored...`), so the manual says to stop the added nodes first.

**Tried.** Refusing a leader of another lineage lost: both histories have a majority, and a restored node may hear the wrong one first.

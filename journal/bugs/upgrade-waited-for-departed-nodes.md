# An upgrade never resumed if a node's `cluster.toml` listed none of its peers

**Showed.** Under 0.2.0, nodes 0 and 1 were replaced, and node 2 kept its first file. After the upgrade no group had a leader, and `tarn status` spoke of damaged replicas.

**Found by** a tester (model) of the fixes for restores.

**Cause.** A store with no mark whose voters are not in the file [may be another cluster's](foreign-store-with-other-voters.md), so it asked the file's nodes in their place. Those were gone.

**Fix.** It asks its voters too. One that answers with a log of the group counts as a member.

**Test.** `store.Release.ItOpensThoughTheNodesFiles...`.

**Cost.** None.

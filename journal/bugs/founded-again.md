# Nodes on empty or wrong folders founded the cluster again

**How it showed.** Three nodes started on empty folders served zeros, and their log later replaced the real one on
intact disks (`operate/wrong_dir_erases_data`, `store/group_on_empty_folders_gives_zeros`). Another cluster's `store`
did the same (`store/store_of_another_cluster`). A node restarted during a first start kept the cluster from ever
starting (`store/new_cluster_never_starts`).

**Cause.** Every start founded the first map's groups, and three empty logs were taken for a new group. Nothing in
a store said whose it was. And a new replica's first record said that it was damaged.

**Fix.** A store has a mark, with the node, the cluster and the founding. A cluster is founded only when all its nodes
are blank. See [the decision](../founding.md). A disk that returns after `--accept-loss` was the same kind of bug, since
its entries had the terms and indices of new ones: a group that resumes after a loss now begins a new epoch.

At first, founders with an older `cluster.toml` still served a new founding beside the nodes that had been added
(`store/founded_again_beside_added_nodes`). Those now greet the witnesses that they miss, and that stops the founders.
The empty cluster can serve for the second or so before. Running programs get errors from it, and not zeros.

**Tests.** Those cases, `store.Founding`, and the simulator's drills of a first start and of wrong folders.

**Cost.** A first start needs every node, where each group used to need only its own three. A restarted node waits for
an answer from most of five witnesses, or for their calls to fail. A group whose three disks are all lost now needs
`tarn recover --accept-loss`. Messages between hosts carry 8 more bytes.

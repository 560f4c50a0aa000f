# A worker could read a node's folder that was not beside its own node's

**Showed** under `--allow-read`, for a stopped node that had never run together with the worker's, and for 2 s after a node's first start.

**Found by** reading the limits of [the first fix](sibling-node-readable.md).

**Cause.** A node knew only of running nodes and of folders beside its own, and a new node didn't wait to be seen.

**Fix.** Each start searches the readable trees for nodes' marks, shallow folders first. A node also waits, before it listens, until each running node whose
workers could read its folder has ended them, which that node shows by its link. If it doesn't within 15 s, the new node refuses to start.

**Tests.** `node.FarNeighbour`. A tester (model) of the fix found that keys beside a stopped cluster were missed: `operate/stopped_cluster_readable`.
Another found that hiding a user's own key closed their home to bodies, so only keys that the node's account can read are hidden: `operate/own_key_closes_home`.
What the search can't list was still missed: `operate/unlisted_node_readable`. So the search has [given way](../worker-confinement.md#hiding-other-nodes) to judging each open, and its tests to `node.LentTree`.

**Cost.** A start lists every folder under `--allow-read` once, and waits up to 3 s for that.

**Tried.** These were reasoned about. Holding workers until the search ends would close the last gap, but stop all loops for hours where an archive is
readable. A list of an account's nodes has no place that systemd's unit can write and all nodes share. File modes can't tell a worker from its node.
Hiding each folder that can't be listed, but for the folders in a program's rpath, fails too: the user chooses the rpath, and bodies read data there.

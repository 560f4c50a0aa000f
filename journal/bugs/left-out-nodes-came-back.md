# Nodes that a restore had left out came back through an emptied one

**Showed.** After a restore, nodes that had been added since the backup were refused. At the next power cut one restored node lost its disk. They
taught it their history, and later writes were gone, with no error. In the other direction, a node on an old disk never caught up while a drained node still ran.

**Found by** testers (models) of the operator's commands and of the core.

**Cause.** A node with no map hears everybody, and a refusal lasted only until a restart. And a drained node's "I don't know it" counted as a member's.

**Fix.** A refused node notes that in its store, and stays out until a node that remembers a map knows of it and none denies it. A node that has left, or is leaving, denies nobody.

**Tests.** `store.Founding.NodesThatWereLeftOutTeachNothing...` and `network/drained_node_keeps_a_sleeper_out`. A form of that with simulated nodes passed without the fix, and was dropped.

**Cost.** One empty file. If all the other nodes' data is lost, the operator must delete it to use such a node.

Added nodes that nobody has refused yet are [another matter](restored-nodes-started-late.md).

**Since then,** [a restore makes a new cluster](../copies.md), which has replaced the guesses about added nodes.

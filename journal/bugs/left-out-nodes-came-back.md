# Nodes that a restore had left out came back through an emptied one

**Showed.** After a restore, nodes that had been added since the backup were refused. At the next power cut one restored node lost its disk. They
taught it their history, and later writes were gone, with no error. In the other direction, a node on an old disk never caught up while a drained node still ran.

**Found by** testers (models) of the operator's commands and of the core.

**Cause.** A node with no map hears everybody, and a refusal lasted only until a restart. And a drained node's "I don't know it" counted as a member's.

**Fix.** A refused node notes that in its store, and stays out until a node that remembers a map knows of it and none denies it. A node that has left, or is leaving, denies nobody.

**Tests.** `store.Founding.NodesThatWereLeftOutTeachNothing...` and `network/drained_node_keeps_a_sleeper_out`. A form of that with simulated nodes passed without the fix, and was dropped.

**Cost.** One empty file. If all the other nodes' data is lost, the operator must delete it to use such a node.

**Still open.** Added nodes that nobody has refused yet can do the same. No rule in the nodes can prevent that and keep the promises. Say that nodes 3 and 4 replaced 0 and 1, and
that 0 to 2 are restored. Until 0 or 1 starts, the others see only their own three disks.

| node 2's disk | is just as if | and then it must | case |
|---|---|---|---|
| is emptied | nothing was restored, and one disk was lost | copy from 3 and 4, and serve | `store/added_nodes_meet_an_emptied_one` |
| has the backup | it alone was given an old disk | catch up from them | `store/restore_undone_by_start_order` |

Waiting for 0 and 1 would stop every cluster whose replaced machines are gone. The same holds after a plain `tarn add` while the restored nodes are down, where the result can be a mixture of the two
histories. So the manual now says to stop the added nodes and delete their folders before a restore.

`store/later_backup_with_other_members` is open too. It loses nothing, and emptying the node cures it. A replica gives up its log when most of that log's own voters contradict it, and those may not exist.
Counting another log's voters was not tried: it would also let a stray majority erase a true log.

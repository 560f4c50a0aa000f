# Added nodes passed for the cluster while restored ones were yet to start

**Showed** as `store/added_nodes_meet_an_emptied_one` and `store/restore_undone_by_start_order`. Nodes 3 and 4 had replaced 0 and 1. Nodes 0 to 2 were restored,
and 3 and 4 were left in place. If 2, 3 and 4 then started a moment before 0 and 1, the old history came back, over later writes.

**Found by** testers (models) of the operator's commands.

**Cause.** An emptied node heard everybody at once. One with an old disk took a stranger's word that its peers had left.

**Fix.** [A restore now makes a new cluster](../copies.md), which also ends the case that is proved hopeless below. The rest is the first fix, which that replaced.

**First fix.** An emptied node begins by hearing only the founders. Either kind hears another node at once if that node's catalog has served since it started, or if
an older node vouches for it, or its own `cluster.toml` bears the story out. Failing all those it waits for `repair_after_s`, the time after which the cluster takes any silent node for gone.
`tarn status` says so. [The rules](../../docs/internals/replication.md#returning-replicas) have the details.

**Tests.** Those cases, `store.OldOrEmptyDisk/Heirs` and `store.Founding.AnEmptiedNodeAsksTheOldest...`.

**Cost.** An emptied node needs one more exchange before it hears an added node. A cluster resumes up to `repair_after_s` later, 10 minutes by default, if all of these hold:

- all nodes restart, and the catalog needs a node whose disk is empty, or is from before all its peers were replaced;
- no founder that runs knows of the others;
- that node's `cluster.toml` lists no other member, or the oldest that it lists is down.

**Tried.** Waiting for the operator with no limit lost. Nodes on real machines keep their first `cluster.toml`, so a cluster that was run by the manual would not resume by itself.

## What can't be fixed while a restore leaves no sign

The old history still comes back if nodes 0 and 1 are later than that, or node 2 is given the later `cluster.toml` (`store/added_nodes_pass_for_the_cluster`), or
the added nodes hold all of the catalog or never stopped. No protocol prevents this and keeps these two promises of [the guarantees](../../docs/guarantees.md):

- after a power cut of all nodes, the cluster resumes by itself;
- a node with an empty or old disk catches up by itself.

A node acts only on its folder, its files of settings, its clock, chance and the messages that it gets. Take two runs that are the same until 3 and 4 have replaced 0 and 1,
a write of twos is saved, and all nodes stop.

| | run A | run B |
|---|---|---|
| while 3 and 4 are off | nothing happens. 0 and 1 have left, and never start again | 0 to 2 are restored, save threes, and stop |
| then | node 2's disk is emptied | the same |
| at time *t* | 2, 3 and 4 start | the same, with the same settings |

1. Nodes 3 and 4 were off, so their folders are the same in both runs. Node 2's is empty in both. Whatever it noted outside its folder is lost too if its whole machine was replaced.
2. So until 0 or 1 starts in B, every execution of the three nodes in A is also one in B.
3. A has one power cut and one emptied disk. By the promises, at some time *T* it gives a reader the twos, and saves a write of fours.
4. Let 0 and 1 start after *T* in B. The reader has had twos after threes were saved. And the threes and the fours were both saved, in histories of which neither contains the other.

Nothing that happens after *T* takes that read back, and keeping either history loses a saved write. The same holds with the backup for node 2's disk in both runs.
All that a protocol can choose is *T*. It must be short where the settings show an ordinary power cut, as `tarn up` fails after 30 s.

Stopping nodes 2 to 4 once 0 and 1 appear was rejected. It mends nothing that was read or saved by then, and two machines that had left could stop a healthy cluster, as after a restore that was undone.
Nodes 0 and 1 keep their folders, and `tarn status` names them.

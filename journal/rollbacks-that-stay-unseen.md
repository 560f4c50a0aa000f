# Rollbacks that stay unseen

Release 0.6.0 moved these from the known issues to the assumptions, with no change to the product. They are lost writes and stale reads all the same. So each has a case
that is expected to fail, in `tests/bugs/recovery`, and here is why it can't be fixed.

| case | what is lost | why no fix is possible |
|---|---|---|
| `rolled_back_majority_loses_a_write` | a write that two nodes saved while the third was down, once both are rolled back in place | Every disk then holds the very bytes, inodes and times that it held after an ordinary stop, from which the cluster must resume. It is the first row of [the proof](../docs/internals/replication.md#what-no-design-can-see). To await all three disks for each write would not help either, as the next row shows, and would stop the cluster with one node |
| `rollback_of_every_disk_revives_a_key` | a revocation, and every write since the snapshot | The same, for all disks. Only a counter outside the disks could tell, and nodes have none |
| `added_nodes_serve_beside_rolled_back_founders` | the added nodes give a stale value, and take writes | [Each side sees an ordinary history](bugs/added-nodes-serve-out-of-touch.md), and no message passes |
| `untimed_copy_of_an_early_release_passes_for_the_original` | whatever was written after a store of 0.3.0 or before was copied without its times | [Such a copy has the bytes and times](bugs/copy-of-an-early-release-passed.md) of a store that was written just then. To refuse both would make everybody who upgrades from those releases adopt their own folders, and replace every key. One start under a later release ends it |
| `rescue_lacks_an_array_removed_for_good` | a returned disk's writes to an array that was removed with `--now` after their loss was accepted | The catalog has forgotten the array's name, type and layout, as it was told to, and the disk has only blocks. To keep them would break the promise of `--now` |

An array that was removed in the ordinary way since the loss can be rescued: `rescue_undeletes_an_array_removed_since_the_loss` shows it, and the manual now has that step.

To keep a returned node's history on the live cluster empties the nodes that were rolled back, and so loses groups that only they held. That is the operator's choice between two histories that
contradict each other. The command [refuses first and names them](bugs/history-could-not-be-kept-after-growth.md), and a rescue on copies loses neither.

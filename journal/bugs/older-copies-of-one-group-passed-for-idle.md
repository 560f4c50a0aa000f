# Older copies of a whole group passed for an idle group

- **Found by:** a review of [the first fix](backups-of-two-ages.md), and then shown on real nodes.
- **Showed:** `recovery/older_copies_of_one_group_pass_for_idle`. Three of seven nodes were given Monday's copies, and the others Tuesday's. `tarn up` adopted them without a word,
  and an array that one loop had filled held both days' values.
- **Cause:** the ages were compared only within each group, which needs one with two older copies and a newer one. A ring of equal machines always has such a group.
  Unequal machines, or growth, can leave a group that shares no two nodes with any other.
- **Fix:** an era notes whether it began with a restart of all voters. An adopted replica that lacks such an era proves that its node has run since the copy was taken. If the same node has
  another group in which no voter's copy has a later era, that group has gone back. The node reports a rollback, which puts every array in doubt, and `tarn up` waits for that.
- **Test:** that case, which also requires one older copy to catch up with no doubt.
- **Cost:** the log's records have version 6, and reports have a new field. Copies of a cluster whose last start was cut short, within milliseconds, may be put in doubt needlessly.
- **What stays:** the newer copies must have been through a restart of all nodes under this release, as those of a stopped cluster have. On several machines, a program that starts with the nodes can read in
  the moment before the doubt is logged.

| option that lost | why |
|---|---|
| any era that the replica lacks | nodes that stop one by one begin eras that the first never sees, so copies of one moment would be doubted |
| the catalog counts each node's starts | it would see more, but costs an entry for every start, and a label that each node must sync first |
| doubting every adoption with one older copy | a node that was down for days has an older store by right |

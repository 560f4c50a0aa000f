# After a rollback beside added nodes, writes hung or were undone

- **Found by:** CI, on a busy machine.
- **Showed:** `store/unseen_rollback_beside_added_nodes`, in about a third of its runs. A write never ended.
- **Cause:** each group chose its history by who asked first. The catalog resumed on the founders, and had forgotten the added nodes and the split.
  But those nodes resumed retired parents and their children, with a founder's help. The catalog then repeated the split, which gave new
  children the IDs of living groups. A replica also followed any leader of a higher term, whatever its history.
- **Fix:** [the catalog's map decides whom a data group hears, a replica compares logs before it follows a stranger, and a forgotten node serves no
  program](../../docs/internals/replication.md#two-histories).
- **Cost:** 12 bytes in the map for each node ever added, in format 6 of the catalog. An emptied node needs the map before it copies a group from
  an added node that doesn't hold the catalog. A replica that missed a leader's joining takes one more round trip to follow it.
- **Tried:** to have a forgotten leader only hand over ended the waits, but 4 of 35 runs then lost a later write, as the children still mixed. Two
  changes to which replica counts as astray made no difference.
- **Options that lost:** to shut a forgotten node out wholly would stop sound groups that have two voters there, when only the catalog has gone back.
  To shut out every node with a later map would stop a large cluster for three disks.
- **Tests:** that case, `store.ForgottenNodes` and `store.ForgottenSplit`. The case had come to accept the array up to five times, at any point. It
  now requires the doubt, accepts once before its write, and excuses no failure after that.
- **What stays:** added nodes that are cut off from the founders can't tell a rollback from an outage, so a group with two voters among them takes
  writes until they are in touch. Every array is then put in doubt. The catalog itself can still [resume on the added nodes](restored-nodes-started-late.md).

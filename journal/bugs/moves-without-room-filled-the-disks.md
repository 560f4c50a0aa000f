# A drain or a rebuild that could not fit filled every disk

- **Found by:** an independent test of the operator's commands.
- **Showed:** `operate/failed_drain_stops_all_writes` and `operate/rebuild_without_room_stops_writes`. On four nodes that were 82% full, one node's
  departure purged the deleted arrays, and then every write was refused.
- **Cause:** the planner knew no sizes. It learned that a disk was too small only when that was full, and the half-made replicas kept the room.
- **Fix:** each node reports its room, and the bytes of each group. If the replicas that must leave can't all fit, one moves only where it leaves an eighth
  of the disk free. Deleted arrays are purged for them only if that could make enough room.
- **The first fix purged too readily,** as an independent test of it showed. It counted the deleted bytes on nodes that could take nothing, and didn't wait
  for an added node to start (`operate/failed_drain_still_purges_deleted_arrays`, `operate/replacing_a_machine_purges_deleted_arrays`). It now repeats
  the whole sum without each node's deleted bytes, and only once every node that stays has answered.
- **Since then:** [a rebuild that only just fits, and a new node that is too small](tight-moves-purged-deleted-arrays.md).
- **Cost:** some groups then stay on two replicas, where one more of them might have had three on a full disk.
- **What stays:** the sum is a bound, so groups of very unequal sizes can still fill one disk. So can writes during a move. Nodes that share a file system
  each count all its room.
- **Tests:** those cases, and `catalog.Planner.FillsNoDiskForARepairThatCannotEnd`.

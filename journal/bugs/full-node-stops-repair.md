# One full node stopped repair and replacement for good

Cases: `store/small_disk_stops_repair`, `store/full_disk_stops_replacement`.

**Cause.** The planner chose heirs without regard to room, and no voter changed until every replica that stayed held every blob.

**Fix.** Nodes report that they have refused a blob. For ten minutes the planner turns moves away from them, and uses them only as a last resort;
without that memory a node that gave up a replica would be sent it again at once. A move with one newcomer needs the blobs only there:
each blob was on two voters, loses at most one, and gains the newcomer.

**Tests.** `store.BadDisks` (`RepairTurnsAway...`, `ADeadNodeIsReplaced...`) and `catalog.Planner`, in place of the slow cases. The simulator checks that every blob stays on two voters.

**Cost.** A node that was full takes no part in balancing for ten minutes. A group with two replicas to replace at once still waits for a full third.

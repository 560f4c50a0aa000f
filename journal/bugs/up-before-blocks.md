# A node was `up` before it held its blocks

Cases: `store/disks_replaced_in_turn`, `operate/up_returns_before_blocks_copied`.

**How it showed.** Replacing three disks in turn, waiting for `tarn up` each time, lost every array.

**Cause.** `tarn up`, `tarn status` and the metrics looked at Raft's roles alone. A node that had joined later and was
emptied had no replicas at all, and so was `up` at once.

**Fix.** A replica notes which blobs it lacks once it has applied its recovered log. The node reports the groups that still
lack those, have damaged ones, or that the catalog's current map gives it and it doesn't hold. All three displays use that one list.
`tarn up` waits for it to empty, outside the folder's lock, and shows progress. At first it dropped a node that fell silent meanwhile, and so
succeeded (`operate/up_succeeds_when_copying_node_dies`); now it goes on waiting for it, and then fails.

Counting every missing blob lost: a busy node's third copies are always a moment behind, and a restart replays
references to blobs that were rightly deleted.

**Tests.** `store.Custody` (`DisksAreReplacedInTurn...`, `ANodeThatCannotCopy...`, `AnEmptiedNodeThatJoinedLater...`), which
replaces the slow `disks_replaced_in_turn`; `bugs.operate.up_returns_before_blocks_copied`; the simulator's disks replaced in turn.

**Cost.** `tarn up` takes as long as the copying, and fails after 30 s if a node can't copy, as on a full disk. Each node asks the
catalog for the map when it starts. The status message has a new field.

**Limit.** Damage to a blob that nothing had read stayed unknown: see [the later fix](up-with-unread-damage.md).

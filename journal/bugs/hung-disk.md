# A hung disk hung reads, and its node stayed `up`

Case: `store/hung_disk_hangs_reads`.

**Cause.** Peers were asked only after the local read had returned, and the disk's meter ran only while bytes moved.

**Fix.** The disk times every read, write and sync that is under way, in any of its files. After 1 s a waiting read also goes to the peers, and a peer's
read is turned away. After 5 s the node is `failing`, is set aside unless most disks hang, and counts as silent, so it is replaced after `repair_after_s`.
Failing the local read lost: when all disks are merely slow, reads must wait and not fail.

**Tests.** `store.BadDisks` (`AHungDisk...`, `ACopyFromAPeer...`), `placement.Judged.AHungDisk...`, `storage.Stopwatch`. They replace the case, which rests on timing.

**Cost.** A timer for each read of a blob. Until the node is set aside, each read at it takes 0.1 s longer.

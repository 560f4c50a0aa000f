# The catalog, and large saved states, used up a full disk's reserve

**Showed** as `store/labels_wedge_a_full_disk` and `store/large_states_wedge_a_full_disk`. After another program had filled the disk, no array
could be read or removed.

**Found by** a tester (model) of the fix for a full disk, and by reading that fix's limits.

**Cause.** The catalog logged every edit, whatever room was left. And the reserve was 8 MiB whatever a node had to save, so with larger states
the log could not take the checkpoints that let it reuse its space.

**Fix.** The catalog's leader asks `RoomGuard` before each edit that is not needed to make room or to take a right away. The reserve grows with the
states, and a cramped log renews its checkpoints early whenever they fit.

**Tests.** The two cases. The first version of the fix also refused the temporary arrays of scattered reads, as a tester (model) of it found: `operate/full_disk_refuses_scattered_reads`.

**Cost.** A node sets aside three times its saved states more. With under 256 MiB free, a catalog of over 256 KiB takes no new array or attribute.

**Tried.** No reserve can last on a node that alone is full while the others' states grow. To refuse their writes would let one disk stop the
cluster, so that node counts as down instead. `store.BadDisks.ANodeWhoseLogHasNoRoom...` shows that it stops nothing, and returns by itself with room.

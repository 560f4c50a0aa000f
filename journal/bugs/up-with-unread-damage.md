# A node was `up` with damaged blocks that it had not read

**Showed.** `store/unread_damage_leaves_node_up`. Damage to each stopped node in turn could lose an array.

**Found by.** A tester (model) of the fix for `up`.

**Cause.** A start read only the index of blobs, and the scrub reads 1 MiB/s.

**Fix.** A replica reads every blob that it uses, and replaces the damaged ones, before its node is `up`. `tarn up` shows how many
are left.

**Tests.** That case.

**Cost.** Every start reads the node's data once, at the disk's speed, and `tarn up` waits for that. The node serves meanwhile.

# Deleted arrays were purged though no disk was full

- **Showed:** any user's `MakeRoom` purged the older half of everybody's deleted arrays, and its repeats the rest. A loop that was refused early, as it would need terabytes, sent it too.
- **Cause:** the catalog took the client's word. And a spill's forecast asked for room even if the empty disk could not have held it.
- **Fix:** the catalog's leader first asks every node. One must have refused a blob for space in the last 30 s, or have measured less room than 8 GiB and a third of its blobs.
  A loop that needs more than the whole disk asks for nothing.
- **Test:** `Clones.AUsersWordAlonePurgesNothing`, `Clones.AWantOfRoomThatIsLongOverPurgesNothing`, and `test_a_loop_that_is_far_too_large_is_refused_early` in `sharing.test_disks`.
- **On paper:** measuring when the request comes. The spill's file may have gone by then, so nodes remember. The probes' `is_full` lasts ten minutes, and knows nothing of spills.
- **Left:** no node can see that a spill has met a per-account quota of the file system. So the operator's word is still taken, as they may remove any array anyway. Another user's spill gets no room there
  until the node's own writes meet the quota. That has no test, as the tests' own file systems have no quotas.

# One user's saves destroyed another's deleted arrays

- **Found by:** an independent test of imports and users.
- **Showed:** Bob, within a small quota, replaced an array of 8 MiB 24 times. Ann's deleted array of 80 kB went first, while his stayed.
- **Cause:** there were two policies. The bound on descriptions took from the user who had most, but a full disk took the oldest, by their nominal sizes.
- **Fix:** one rule, `catalog::Discarding`, serves both. Each node that is short says what the deleted arrays really take on its disk, and who keeps old versions there. If the user who
  holds most has no deleted arrays, nothing is purged, and writers take that user's snapshots as before.
- **Test:** `bugs.users.scratch_saves_purge_anothers_undelete`, `Clones.RoomIsMadeFromWhoeverHoldsMostOnTheDisk` and `Clones.OneUsersOldVersionsPushOutNobodyElsesDeletedArrays`.
- **Cost:** two messages changed. A node that is short walks the deleted arrays' blocks before each purge. A writer who may not take those snapshots, being of a lower class, now fails
  for lack of disk where it would have destroyed others' deleted arrays.
- **On paper:** nominal sizes would blame a sparse array, or a copy that frees nothing. Counting deleted arrays toward the quota would leave a user at the quota with no undelete.
- **Left:** live arrays and spills that fill a disk still displace everybody's deleted arrays in the end, as the manual says.

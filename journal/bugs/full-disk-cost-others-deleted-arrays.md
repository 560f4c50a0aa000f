# A user who filled a disk cost others their deleted arrays

- **Found by:** a review.
- **Showed:** Bob's temporary or arrays filled the disks, and Ann's deleted array was discarded.
- **Cause:** the purger took from whoever had deleted most, and didn't know who needed the room. It also took a user's many honest programs for a flood, and then freed nothing.
- **Fix:** room comes from the asker's own deleted arrays. [The design](../unsaved-bytes.md#whose-deleted-arrays-go) has the three exceptions. Unsaved bytes no longer mark a disk as flooded.
- **Test:** `users/full_disk_costs_only_its_fillers_deleted_arrays` and `store.Clones.TheOldestDeletedArraysMakeRoomFirst`.
- **Cost:** a user's spill, or a large user's save, can fail while others' deleted arrays take room.

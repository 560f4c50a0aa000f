# Under a file-system quota, deleted arrays made a user's loop fail

- **Showed:** as "its unsaved writes fit neither a node's memory nor its disk", or "a node could not keep the program's executable", while deleted arrays held half of the quota. Nothing was written.
- **Cause:** the catalog discards deleted arrays on a user's word only if some node has been short of room. A quota doesn't show in the free space, and it was not the store that had been refused.
- **Fix:** a worker that is refused keeps its spill file until its node has tried to take 64 MiB too. The node also counts its own failure to store an executable.
- **Passed over:** believing the worker would let any user discard everybody's deleted arrays. Asking the kernel for the quota doesn't work on NFS or Lustre.
- **Test:** `store/deleted_arrays_use_up_a_quota`. It imitates a quota, with a small file system that claims to be large.

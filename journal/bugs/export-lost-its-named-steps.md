# An export lost its array's named steps

- **Found by** an independent test of named steps.
- **Showed:** a job that was resumed on an exported, removed and imported array saved all its steps again.
- **Cause:** receipts stayed in the cluster.
- **Fix:** an export writes those of its snapshot into an attribute. An import turns that back into receipts.
- **Test:** `steps/imported_export_takes_steps_twice`.
- **Cost:** 32 bytes in the file for each step. A job that starts its next run from a restart file makes the same calls as one that resumes. So if it reuses its steps' names, C++ now throws, and it needs new ones.
- **Tried:** one name for that attribute, which a save from Python also heeded. An independent test found that `xr.combine_by_coords` then refused two exports, and that `xr.zeros_like` of one held its steps.
- **Later:** a save heeds the attribute if the variable is still the file's own, has all its axes and is not blank (`steps/export_read_by_xarray_takes_steps_twice`). That includes one that was overwritten in place with other numbers.
- **Left:** values that are loaded or computed from it, or read from Zarr or in chunks, [hold no step](moved-values-lose-their-steps.md).

# The ones of a `zarr.ones` array that names its axes became NaN

- **Found by:** an independent test of the fixes of imports.
- **Showed:** `formats/fill_data_is_ignored_for_zarr_ones`, even with `--fill data`.
- **Cause:** xarray keeps its `_FillValue` in Zarr 2's `fill_value`, and `--fill` overrides no `_FillValue`.
- **Fix:** the two fill values that zarr's own constructors give, 0 and 1, are in doubt. `--fill` decides, and an import that meets a 1 without it fails.
- **Tests:** the case.
- **Cost:** a store whose `_FillValue` really is 1 needs `--fill missing`.
- **Tried:** on paper, to let the option win over every such value. An import that needs it for one variable or coordinate would then silently make data of the others' -9999.

# The fill value of any Zarr 2 array was taken for missing

- **Found by:** an independent test of imports.
- **Showed:** `formats/zarr_of_ones_imports_as_nan`.
- **Cause:** xarray's custom was applied to arrays that xarray can't have written.
- **Fix:** without `_ARRAY_DIMENSIONS`, the import asks for `--fill`, as in Zarr 3. So it does for a coordinate that is not an axis, and for Zarr's default of 0 among floats, even with those names. Integers that have the names are read as xarray reads them.
- **Tests:** the case, and `files.test_drawn_files`.
- **Cost:** such an array whose fill does mean missing needs `--fill missing`.

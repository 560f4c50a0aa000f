# `--fill data` doesn't keep the fill value of a Zarr 2 array that names its axes

**Open.**

- **Found by:** an independent test of the fixes of imports.
- **Showed:** `formats/fill_data_is_ignored_for_zarr_ones`. The ones of such an array become NaN, as they do in xarray.
- **Cause:** xarray keeps its `_FillValue` there, and `--fill` overrides no `_FillValue`.
- **Tried:** on paper, to let the option win. An import of all variables that needs it for one would then silently make data of the others' -9999.

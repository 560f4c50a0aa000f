# A Dataset's file mixed several states of an array

- **Showed:** beside a writer, `to_netcdf` of six rows of one array wrote six different states.
- **Found by:** a tester (model) of the core, by reading.
- **Cause:** xarray reads each variable by itself, and each read took a snapshot.
- **Fix:** `_together.py` wraps the methods of xarray that bring a whole object into Python, and reads its variables together first. `compute` does nothing and pickling raises, so neither mixes states.
- **Tests:** `test_xarrays_own_ways_into_python` in `tests/python/test_snapshots.py`.
- **Cost:** all the variables are in memory at once, each still held to 128 MiB, [except for Zarr](large-zarr-was-refused.md). Tarn changes xarray's classes, though not what they do with other values.
- **Tried:** a subclass of `Dataset` is lost in `xr.merge` and `xr.Dataset(...)`. To pass for a Dask array would send every operation down xarray's paths for Dask.

# `to_zarr` of over 128 MiB was refused

- **Showed:** 0.2.0 wrote it with zarr 3, though each chunk from its own snapshot. With zarr 2 it raised a `TypeError`.
- **Found by:** a tester (model) of the fix for [files of several states](xarray-wrote-several-states.md).
- **Cause:** that fix read each variable into Python whole, and so held it to the limit.
- **Fix:** if any variable is over the limit, all are computed from one snapshot into hidden arrays, as for `tarn.save`. They go from there to the store in parts, and are removed.
- **Tests:** `tests/python/test_wrapped_xarray.py`, in which the array changes at each write to the store.
- **Cost:** room and quota for the result, while it is written. Tarn wraps xarray's `ArrayWriter.add`.
- **Tried:** on paper, to lift the limit. A result that 0.2.0 streamed would then have to fit in memory.

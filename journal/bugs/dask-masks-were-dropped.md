# A Dask array's masked elements were written as data

- **Showed:** 1e20 was stored.
- **Found by:** an independent model tester.
- **Cause:** its `__array__` drops the masks of its chunks.
- **Fix:** it is computed first.
- **Tests:** `xarray/masked_dask_array_is_written_unmasked`.
- **Cost:** none.

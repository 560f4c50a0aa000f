# A seeded Dask computation ran the function of the one before

- **Showed:** with `random.seed(1)` before each of three saves, of `x + 1`, `x * 10` and `-x`, all three arrays held `x + 1`.
- **Found by:** an independent test of xarray.
- **Cause:** an interpreter keeps a job's functions and large arrays by their numbers, for as long as the job's description has the same bytes. Only the seed told two jobs apart.
- **Fix:** the description has a UUID, which no seed repeats.
- **Test:** `xarray/seeded_graph_runs_earlier_function`.
- **Cost:** 16 bytes for each bundle.

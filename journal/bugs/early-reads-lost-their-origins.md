# Indexes, dates and the engine's selections forgot what they were read from

- **Showed:** `swap_dims`, `a.time[a.argmax()]`, `.dt.strftime`, `np.sort` of dates, `np.nonzero` and the engine's `dropna` were saved beside newer
  values.
- **Found by:** an independent model tester.
- **Cause:** origins were given by a list of xarray's methods, and only NumPy's arrays and Dask's layers could hold them.
- **Fix:** any NumPy function of a `LazyArray` gives them, and so does the making of an index, whichever method asks for it. Indexes and the engine's
  unread variables hold them.
- **Tests:** `xarray/swap_dims_mixes_two_instants`, `xarray/day_of_the_maximum_is_of_another_instant`,
  `xarray/numpy_results_in_python_are_not_tracked`, `xarray/dropna_through_the_engine_mixes_two_instants` and `tests/python/test_past_reads.py`.
- **Cost:** none.

# Tasks lacked the filters for most warnings

- **Found by:** an independent test of Dask's tasks.
- **Showed:** with `simplefilter("error", OptimizeWarning)`, fits that the program would reject were saved.
- **Cause:** only the filters for Python's and NumPy's classes travelled.
- **Fix:** all travel, and match classes by name.
- **Test:** `xarray/tasks_lose_filters_of_warnings`.
- **Cost:** none was measured.

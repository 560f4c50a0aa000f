# Loading a pickle ended the process's handles

- **Showed:** `files/unpickling_ends_handles`, after an edit and another program's append. A `DataArray` from `open_dataarray` was ended with no edit.
- **Found by:** a tester (model) of the fix for stale pickles.
- **Cause:** the only way to get new attributes was to open the array, which ends shorter handles.
- **Fix:** `labels::reopen` reads today's attributes and coordinates, cuts them to the length that the program knows, and keeps its handle.
- **Tests:** the case, and `tests/python/test_pickles.py`.
- **Cost:** each unpickling reads the coordinates.
- **Tried:** to reuse the process's description gave stale coordinates. To put them in the pickle could add 256 MiB to each of Dask's tasks.

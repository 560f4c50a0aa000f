# A pickled handle became whichever array had its name

- **Showed:** `python/pickles_go_by_name`: Dask lost a write, read another array's values, and ended a handle by unpickling it after an append.
- **Found by:** a tester (model) of the clients.
- **Cause:** a pickle held only the name, and Dask named its tasks after that.
- **Fix:** it holds the array's ID, and unpickling shares a handle that the process has, unless that may be older (`files/unpickled_array_is_stale`). Dask gets a new token each time. The engine keeps to the length that it opened.
- **Tests:** the case, with Dask 2022.12 and 2026.8, and `tests/python/test_pickles.py`.
- **Cost:** one more look-up. A pickle no longer outlasts its array. **Tried:** nothing else.

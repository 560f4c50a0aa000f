# `a.isel(a.argmax(...))` raised an internal error

- **Showed:** an `AssertionError` or `AttributeError` from pandas under xarray 2026.9, for single indexers and the `idxmax` of a series. Under 2023.1, a `TypeError` for any indexer with axes, and so for `idxmax`.
- **Found by:** a tester (model) of the clients.
- **Cause:** xarray's indexing takes only NumPy's and Dask's arrays. Where another got through, it was computed again for each variable and coordinate, so that they could be of different places.
- **Fix:** `_indexers.py` wraps `isel`, `sel` and a `Variable`'s `[]`, and reads all computed indexers once, from one snapshot. A single computed integer has `__index__`.
- **Tests:** `test_computed_indexers` in `tests/python/test_wrapped_xarray.py`.
- **Cost:** the places are fixed when the selection is made, and its values when they are read.
- **Tried:** nothing else.

# An array that was named as its axis closed its prefix to xarray

- **Showed:** once `era5/lat` was imported, `tarn.open_dataset("era5/")` raised.
- **Found by:** a tester (model) of the clients.
- **Cause:** xarray makes it an index, whose values can't be replaced by lazy ones.
- **Fix:** an index keeps the values that xarray has read.
- **Tests:** `python/array_named_as_its_axis`.
- **Cost:** none.
- **Tried:** nothing else.

# `tarn.save` hid a coordinate whose name has a space

- **Showed:** a `DataArray` that was saved with `"station name"` opened without it, and under xarray 2023.1 without any coordinate but its axes'. They were still stored.
- **Found by:** a tester (model) of the clients.
- **Cause:** the attribute `coordinates` is a list of names with spaces between them.
- **Fix:** it leaves out names with a space or a comma, and whatever is stored under such a name opens as a coordinate.
- **Tests:** `python/coordinate_name_with_a_space`.
- **Cost:** in an export it is a plain variable, as the CF conventions have no way to list it.
- **Tried:** nothing else.

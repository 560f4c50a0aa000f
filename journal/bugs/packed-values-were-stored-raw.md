# Python stored a packed variable's codes

- **Showed:** an append of a zarr or h5py variable, or of an undecoded `DataArray`, added 3 and -9999 for 281.5 and NaN. So did an assignment.
- **Found by:** a tester (model) of the clients.
- **Cause:** only netCDF4 decodes its variables, and the attributes that say how values are stored were ignored.
- **Fix:** a write raises if such an attribute would change its values, unless the array may be meant for codes.
- **Tests:** `python/packed_values_are_stored_raw`. A tester (model) of the fix found valid ranges and NetCDF's default fill missed: `python/default_fill_is_stored`.
- **Cost:** a program that copies codes into floats on purpose must pass `np.asarray(values)`.
- **Tried:** on paper, to decode them. That would change such a program's data with no error.

# An append ignored the units and axes that its coordinates named

- **Showed:** `python/append_ignores_units` stored 12 hours as 12 days. `files/extend_ignores_units` has the same from C++, and bounds with their axes swapped. `files/append_ignores_netcdf_units` has a netCDF4 variable, and `files/append_ignores_units_in_attrs` those of xarray and zarr.
- **Found by:** a tester (model) of the clients.
- **Cause:** only the numbers were taken.
- **Fix:** times that would mean something else in the array's units are refused, and named axes are lined up.
- **Tests:** the cases. **Cost:** none. **Tried:** nothing else. To convert them would silently change a program whose numbers are right and whose attributes are not.

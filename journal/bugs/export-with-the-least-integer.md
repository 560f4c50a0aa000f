# An export of times that hold the least int64 did not import as it was

- **Found by:** an independent test of exports.
- **Showed:** the import made floats of the array, or failed if those would round it.
- **Cause:** that number was taken for xarray's mark of a missing time, in Tarn's own exports too.
- **Fix:** an export's values are all data. In NetCDF it says so in the comment that it already gave to a default fill value.
- **Tests:** `test_an_export_keeps_the_least_integer_among_times`.
- **Cost:** none. Earlier NetCDF exports of such arrays need `--fill data`.

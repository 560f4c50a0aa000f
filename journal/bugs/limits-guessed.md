# Limits were still read one way on a guess

- **Showed:** heavy rain beyond a Zarr store's unpacked limits became NaN (`files/zarr_limits_blank_rare_values`). Codes beyond stored float limits became values
  (`files/float_limits_meant_as_stored`). Unpacked limits blanked a whole field of packed floats (`files/limits_on_scaled_floats`).
- **Found by:** testers (models) of the fix for limits, and of the clients.
- **Cause:** limits with no type were doubted only if they blanked many values. Float limits, and limits on floats, were never doubted.
- **Fix:** limits that are taken as stored for want of a type blank no value that the other reading keeps, unless `flag_values` names it. Float limits
  are weighed as integer ones are. `--limits` now changes a coordinate only if that would otherwise be asked about.
- **Tests:** the cases, and `test_readings.py`. Three rows there and in `test_decoding.py` expected a silent choice between two readings. They now expect the
  question, and their old values under the option.
- **Cost:** a Zarr store with stored limits and codes that it doesn't declare needs `--limits stored`. So may a file with unpacked float limits that has only a few different values.
- **Tried:** to go by how far the limits reach. The rain's lie beyond what its packing can give, and are unpacked all the same. To take the last
  16 values of a type for codes blanked a field of 96 to 100% (`files/last_values_taken_for_codes`).

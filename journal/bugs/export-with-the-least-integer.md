# An import refused an export of times that hold the least int64, and named no way on

- **Found by:** an independent test of exports.
- **Showed:** the import failed, as floats would round the other times.
- **Cause:** that number is xarray's mark of a missing time, so the array had to become floats.
- **Fix:** the error names `--fill data`, which gives the array as it was.
- **Tests:** `test_an_export_with_the_least_integer_among_times`.
- **Cost:** none.
- **Tried:** to take every value of an export for data. An independent test of that fix wrote NaT into an exported store, and it became a date (`formats/nat_written_into_an_export_becomes_a_date`). That was undone.

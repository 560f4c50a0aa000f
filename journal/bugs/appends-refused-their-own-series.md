# The new checks of Python's writes refused values that were right

- **Showed:** `python/coordinate_of_characters`, `coordinate_with_missing_cells`, `dates_in_other_forms`, `row_numbers_are_no_labels`, `grouped_means_of_pandas` and `members_share_a_start`.
  `python/every_index_of_pandas` still stored stations in the wrong order, and `python/hours_named_after_their_dates` a table of days and hours transposed, as pandas names the hours `time` too. `xr.save_mfdataset` could not be pickled. No release had the refusals or the transposing.
- **Found by:** a tester (model) of the fixes for [other libraries' values](only-xarray-was-lined-up.md) and [appends](append-compared-too-little.md).
- **Cause:** each library's raw coordinates were compared with those that an import had decoded, and what could not be compared counted as different.
- **Fix:** text is decoded and unpadded, packed values agree within a quarter of a step, and a cell that is missing on either side agrees. Months are converted as an import does it.
  Where an append's own times can't be made dates, `coords` decides. A table's numbers under a time's name go by position. Another coordinate's times must rise only where nothing else orders the axis.
- **Tests:** the cases, and `test_wrapped_functions_still_pickle` in `tests/python/test_snapshots.py`.
- **Cost:** a table's unnamed integer index is never compared, and its plain numbers are compared with dates only for their order.
- **Tried:** nothing else.

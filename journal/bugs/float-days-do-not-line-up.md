# Times in fractions of days don't line up

- **Showed:** the difference of two arrays with the same 48 times had 40. One had them in minutes since 1970, as a join of files with different units may, and the other in days.
- **Found by:** a tester (model) that did not write the code.
- **Cause:** xarray decodes a coordinate's float days to nanoseconds, a little off, and its arithmetic keeps only equal labels. It does so for files too.
- **Fix:** when xarray lines up an array on the cluster, two times that lack a match and are within a float64's rounding raise an error that says how to round them (`_near_times.py`).
- **Tests:** `python/float_days_drop_out_of_arithmetic` and `tests/python/test_near_times.py`.
- **Later:** days in float32 can be minutes off, and the decoded times don't show that (`python/float32_days_drop_out`). Their encoding does, so the error allowed for is now that of a float32 of the largest
  stored number. A save keeps such a coordinate in float32, so that it stays known. xarray drops these times in plain arrays too.
- **Tried:** on paper, to round coordinates when an array is opened. It would then no longer line up with the file that it was imported from.

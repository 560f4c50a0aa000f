# Python wrote other libraries' named values by position

- **Showed:** `python/netcdf_variable_goes_by_position` stored a square map transposed. So did zarr's variables, pandas' tables and lists of `DataArray`s, and a descending latitude was stored upside down.
- **Found by:** a tester (model) of the fix for appends' units.
- **Cause:** only `dims` and `coords` were looked at.
- **Fix:** `_sources.py` describes each library's values in one form, and assignments, masks and appends all go through `aligned`. Axes of other names are matched by their
  units if they are dates, latitudes or longitudes, and otherwise go by position as before.
- **Tests:** the case, and `tests/python/test_sources.py`.
- **Cost:** such a write reads the coordinates of both sides. One whose coordinates differ is now refused.
- **Tried:** to refuse other names, as for a `DataArray`, would break programs that write `latitude` to `lat`. To compare units and heights in an assignment would refuse `u10[...] = u2 * 1.3`, which xarray allows.

A tester (model) of the repairs found that hours which pandas had named `time` were still transposed if they were text, and refused if they were durations.
Only dates, and text with a year, now count as the time axis: `python/hours_named_after_their_dates`.

A tester (model) of that repair found that it transposed tables whose times were lead times, or dates with short years: `python/times_without_a_year`.
Such labels now leave the time axis only if they don't fit its length, the table has dates on its other axis, or the array has an axis that is named like hours or months.

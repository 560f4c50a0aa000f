# A save changed the resolution of dates

- **Showed:** with xarray 2026.9, `integrate("time")` was 1,000 times larger after `tarn.save`.
- **Found by:** an independent test of file formats.
- **Cause:** dates in microseconds came back in nanoseconds, the unit in which xarray then integrates.
- **Fix:** such a coordinate is stored with the attribute `datetime64_unit`, and decoded in that.
- **Tests:** `test_dates_keep_their_resolution` in `tests/python/test_saved_as_given.py`. It takes the place of the case `saved_times_rescale_an_integral`, which could not run with Debian's xarray, and runs with the newest too.
- **Cost:** exports show that attribute.

# Times that were joined from float days were off by nanoseconds

- **Showed:** whole hours in `days since 1900-01-01`, joined to a file in `hours since 2000-01-01`, came out up to 210 ns off, so `sel` missed them. xarray reads that file alone as whole hours.
- **Found by:** comparing joins with xarray.
- **Cause:** the rounding of 1/24 in a large double was converted along with it, into units that could show it.
- **Fix:** a fraction that is a whole second to within a double's rounding is converted as that second.
- **Tests:** `test_the_rounding_of_float_days_is_not_kept` in `tests/files/test_joining.py`.
- **Cost:** none. If the array's own units are float days, each time is the nearest double, which xarray may decode 1 ns early, as it does from any file.
- **Tried:** nothing else.

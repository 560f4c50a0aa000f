# Times that were joined from float days were off by nanoseconds

- **Showed:** whole hours in `days since 1900-01-01`, joined to a file in `hours since 2000-01-01`, came out up to 210 ns off, so `sel` missed them. xarray reads that file alone as whole hours.
  Files of one time each, which xarray writes in days, were joined as fractions that it then read 1 ns early: 00:13 fell in the minute before, and `resample` gave wrong sums.
- **Found by:** comparing joins with xarray, and a tester (model) of the clients.
- **Cause:** the rounding of 1/24 in a large double was converted along with it, into units that could show it. And xarray truncates to nanoseconds, so the nearest double may be read as early.
- **Fix:** a fraction that is a whole second to within a double's rounding is converted as that second. The result is rounded up where the nearest double would be read as early.
- **Tests:** `test_the_rounding_of_float_days_is_not_kept` in `tests/files/test_joining.py`, and `python/join_moves_minutes`.
- **Cost:** some converted times are one bit above the nearest double. Times that need no conversion are kept as they are, so xarray reads them as it does from their file.
- **Tried:** on paper, to join in finer units. Programs count on the earliest file's.

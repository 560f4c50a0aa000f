# Times that were joined from float days were off by nanoseconds

- **Showed:** whole hours in `days since 1900-01-01`, joined to a file in `hours since 2000-01-01`, came out up to 210 ns off, so `sel` missed them. xarray reads that file alone as whole hours.
  Files of one time each, which xarray writes in days, are joined as fractions that it then reads 1 ns early: 00:13 falls in the minute before, and `resample` gives wrong sums.
- **Found by:** comparing joins with xarray, and a tester (model) of the clients.
- **Cause:** the rounding of 1/24 in a large double was converted along with it, into units that could show it. And xarray truncates to nanoseconds, so the nearest double may be read as early.
- **Fix:** a fraction that is a whole second to within a double's rounding is converted as that second. Where a converted time would be a fraction
  among integers, or one that a double rounds, the coordinate and its bounds become int64 of the coarsest units that hold them all. An append does the same, so both give the same times.
- **Tests:** `test_the_rounding_of_float_days_is_not_kept` and the one after it in `tests/files/test_joining.py`. `python/join_moves_minutes`, and `files.test_time_values`.
- **Cost:** a program can no longer count on the earliest file's units, and must read them. Float days that need no conversion stay as their files have them.
- **Tried:** to round up where the nearest double would be read as early. Times that need no conversion are the nearest, so one instant then had two numbers: the difference of two arrays
  dropped 32 of 576 steps, and a repeated time was stored twice. That was undone. Rounding up only after a first file of integers would still give a join and a series of appends different numbers.
  With neither, `test_a_join_and_appends_store_the_same_times` finds them the same.

# Opening rounded times to microseconds

- **Showed:** a pulse of 400 ns, stored in seconds, was read as 0, and a save stored that.
- **Found by:** an independent test of file formats.
- **Cause:** the cluster holds whole microseconds, and rounded every float to those.
- **Fix:** opening looks for finer values, and leaves such an array to xarray, like one in nanoseconds. One that is written later fails the computation.
- **Tests:** `xarray/opening_rounds_seconds_to_microseconds` and `tests/python/test_saved_as_given.py`.
- **Cost:** opening an array of times in floats reads it once.

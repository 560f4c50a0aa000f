# Nanoseconds were rounded, and missing dates became the origin

- **Showed:** `start - 1 ns < start` was false, and `length / 7` changed when it was saved. With xarray 2023.1, a saved coordinate of durations moved by 2 ns.
  With 2026.9, a missing `noleap` date read as its units' origin, in a coordinate or through `engine="tarn"`.
- **Found by:** a tester (model) that compared results with plain xarray's.
- **Cause:** the cluster's doubles took fractions of a microsecond, which a sum or a save then lost. Only `open_dataarray`'s own values were checked for missing dates.
- **Fix:** the cluster holds only whole microseconds, and NumPy computes what could be finer. A save refuses times that it would round. Every way to open an array refuses a missing date of cftime's.
- **Tests:** `tests/python/test_times.py`.
- **Cost:** to scale over 128 MiB of durations takes `astype("m8[us]")` first.

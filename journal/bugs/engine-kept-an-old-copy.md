# The file engine kept its first whole read

- **Found by:** an independent test of xarray, as a lead.
- **Showed:** with `engine="tarn"`, `a.max()` stayed the same after a write, and `ds.u - ds.v` mixed two states. A step that used the copy did not conflict.
- **Cause:** xarray caches a file's variables.
- **Fix:** the copy serves only while its array is unchanged, or beside a result that was computed from it. One that the program has edited stays, as before.
- **Tests:** those of the engine in `tests/python/test_origins.py`.
- **Later:** an independent test found that the fix changed deep copies, and failed after a fork or an append (`xarray/deep_copy_through_the_engine_changes`, `values_in_memory_now_fail`). Both are mended.
- **Cost:** each use of the copy takes a checksum of it and up to four rounds: 9 ms for 72 MB, where it took 6 µs. Its parts are read from the cluster.
- **Tried,** on paper: to drop the cache. `a.values[0] = 1` would then have been lost silently.

# The file engine kept its first whole read

- **Found by:** an independent test of xarray, as a lead.
- **Showed:** with `engine="tarn"`, `a.max()` stayed the same after a write, and `ds.u - ds.v` mixed two states. A step that used the copy did not conflict.
- **Cause:** xarray caches a file's variables.
- **Fix:** the copy serves only while its array is unchanged, or beside a result that was computed from it. One that the program has edited stays, as before.
- **Tests:** those of the engine in `tests/python/test_origins.py`.
- **Cost:** each use of the copy takes a checksum of it and up to four rounds. Its parts are read from the cluster.
- **Tried,** on paper: to drop the cache. `a.values[0] = 1` would then have been lost silently.

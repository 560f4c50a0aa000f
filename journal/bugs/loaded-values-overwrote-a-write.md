# Values that had left xarray replaced a newer array

- **Showed:** a result of SciPy, `np.where`, `.persist()`, `.values` or `.load()` was saved with `mode="w"`, and another program's write was gone with
  no `Conflict`.
- **Found by:** an independent model tester.
- **Cause:** origins pass only through xarray's own operations.
- **Fix:** every computation leaves its thread a note of what it read, in `at_one_instant`, and a replacement by values of unknown origin depends on
  that. See [past reads](../past-reads.md).
- **Tests:** `xarray/replacement_through_scipy_loses_a_write`, `xarray/replacement_after_persist_loses_a_write` and `tests/python/test_past_reads.py`.
- **Cost:** one more request for each read of a single array, and one needless `Conflict` where a program has looked at an array that another then
  changed, and replaces it by unrelated values.

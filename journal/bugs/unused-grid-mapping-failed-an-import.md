# A grid mapping with no value failed the import of all variables

- **Found by:** an independent test of the fixes of imports.
- **Showed:** `--as PREFIX/` asked for `--fill` on a file with a one-cell `crs` that no variable names.
- **Cause:** its cell was never written, and was held in doubt like any other.
- **Fix:** the unwritten cell of a grid mapping is missing, as its value means nothing.
- **Tests:** `test_a_grid_mapping_with_no_value_and_no_user`.
- **Cost:** none.

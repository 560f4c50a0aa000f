# A missing label cost memory for the whole array

- **Showed:** `reindex` and `resample` took ten bytes for each element.
- **Found by:** an independent model tester.
- **Cause:** xarray builds a dense mask for anything but Dask's arrays.
- **Fix:** the mask is a formula, with one vector for each axis that has gaps.
- **Tests:** `xarray/gap_in_times_fills_pythons_memory`, and `test_missing_labels_are_filled_along_any_axes`.
- **Cost:** none.

# `where` took a condition's masked cells for true

- **Showed:** `tas.where(depth < 200)`, with netCDF4's masked array, kept the land. With such an operand, `&` and comparisons gave false at masked cells, where xarray has NaN, so means counted them. `|` and integers' arithmetic failed.
- **Found by:** a tester (model) of the clients.
- **Cause:** masked cells became NaN, which is true. NumPy goes by what lies under the mask.
- **Fix:** so does Tarn, for a condition. An operator's result is NaN wherever an operand is masked, as in xarray.
- **Tests:** `python/masked_condition`, and `test_masked_cells_of_an_operand_stay_missing` in `tests/python/test_computations.py`.
- **Cost:** as in xarray, `where` keeps the cells at which such a result is NaN, and it must be filled before a further `&` or `~`.
- **Tried:** nothing else.

# `where` took a condition's masked cells for true

- **Showed:** `tas.where(depth < 200)`, with netCDF4's masked array, kept the land.
- **Found by:** a tester (model) of the clients.
- **Cause:** masked cells became NaN, which is true. NumPy goes by what lies under the mask.
- **Fix:** so does Tarn, for a condition.
- **Tests:** `python/masked_condition`.
- **Cost:** none.
- **Tried:** nothing else.

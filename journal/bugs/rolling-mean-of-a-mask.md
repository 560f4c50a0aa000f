# A rolling mean of a mask was its sum

- **Found by:** an independent test of the clients.
- **Showed:** `python/rolling_mean_of_a_mask_is_its_sum`.
- **Cause:** without bottleneck, which lazy arrays can't use, xarray 2023.1 divides by a count of the values' own type.
- **Fix:** integers and masks become floats first.
- **Tests:** the case.
- **Cost:** none known.

# A Dataset's rolling mean of a mask was its sum

- **Showed:** a share of 0.5 was saved as 5, with Debian's xarray.
- **Found by:** an independent model tester.
- **Cause:** the conversion to floats wrapped only a DataArray's `mean`.
- **Fix:** it is in the method that both kinds call.
- **Tests:** `xarray/rolling_mean_of_a_datasets_mask_is_its_sum`.
- **Cost:** none.

# Dates, durations and masks became bare numbers

- **Showed:** `end - start` of two arrays of dates was the difference of counts from two origins. A missing date made a mean of -3e18. `~land` of a mask from Zarr was true everywhere.
- **Found by:** a tester (model), with files that current xarray writes.
- **Cause:** `open_dataset` put the stored numbers back after decoding. The import knew neither xarray's code for NaT, nor that Zarr's `bool` needs a mark.
- **Fix:** [times are computed as times](../dates-on-the-cluster.md). NaT becomes NaN, and a mask is marked as in NetCDF.
- **Tests:** `python.test_times`, `files.test_time_values`, and the cases `dates_lose_their_origins`, `missing_date_counts_as_a_number` and `zarr_mask_becomes_bytes`.
- **Cost:** an int64 variable of times is read twice when it is imported.

# A Dataset that was appended by its array's name made another array

- **Showed:** `era5/tas/tas` grew, and `era5/tas` didn't.
- **Found by:** an independent model tester.
- **Cause:** only a replacement checked whether the prefix is an array's name.
- **Fix:** an append does too.
- **Tests:** `xarray/dataset_appended_by_its_arrays_name_goes_elsewhere`.
- **Cost:** none.

# A save turned a date in an attribute into a number, and failed on paths and intervals

- **Showed:** 946684800000000000 for a date, and obscure errors for a path or a result of `groupby_bins`.
- **Found by:** an independent model tester.
- **Cause:** anything unknown was given to `tolist()`, or to xarray's encoder.
- **Fix:** they become text, and any other attribute is refused by name.
- **Tests:** `xarray/date_in_an_attribute_is_saved_as_a_number` and `xarray/result_of_groupby_bins_cannot_be_saved`.
- **Cost:** none.

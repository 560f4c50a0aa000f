# Dates beside noon stamps, bands of latitude and `PSU` were refused

- **Showed:** 0.2.0 took all of these, and was right to: daily means from pandas for an array that is stamped at noon, monthly ones for mid-month stamps or a `noleap` calendar,
  `groupby(df.lat // 10)` for an array of such bands, and an append in `PSU` to an array in `psu`.
- **Found by:** a tester (model) of the fixes for [other libraries' values](only-xarray-was-lined-up.md) and [appends](append-compared-too-little.md).
- **Cause:** labels had to be equal, and so had units that UDUNITS lacks.
- **Fix:** a label may name the day, month, year or band that its element lies in, if the array's whole axis has only one element in each. So a day's date is still refused
  for an axis of hours, and so are other bands, and bands in another order. Words that UDUNITS lacks may differ in case, unless that may be a prefix.
- **Tests:** `tests/python/test_agreement.py`.
- **Cost:** a daily snapshot at midnight passes for that day's noon, each January's mean for a year's that is stamped on July 1 or 2, and a table on cells' lower edges for their centres, as in 0.2.0. Bands' numbers are [not taken](latitudes-passed-for-bands.md).
- **Still refused:** a `DataArray` that is assigned with other stamps, as in 0.2.0 and xarray.
  Bands that are numbered from elsewhere, as by `(lat + 90) // 10`, which could as well be other latitudes. The message names the coordinate and `np.asarray`.
- **Tried:** on paper, to compare only the order of a table's numbers. That would store other stations and levels again.

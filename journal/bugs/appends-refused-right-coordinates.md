# Appends refused right coordinates

- **Showed:** times at noon in float64 days, a DataArray's own times in `Array.append`, `NaT` and booleans.
- **Found by:** an independent model tester.
- **Cause:** whole counts were demanded of any type, and only `tarn.save` converted coordinates.
- **Fix:** a fraction that the type holds exactly is taken, both calls share the conversion, and integer dates beside the axis become floats when one
  is missing.
- **Tests:** `xarray/daily_means_at_noon_cannot_be_appended`, `xarray/append_ignores_a_dataarrays_times` and
  `test_an_append_takes_missing_dates_and_flags`.
- **Cost:** none.

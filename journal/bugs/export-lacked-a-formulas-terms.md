# An export of one variable lacked its surface pressure

- **Found by:** an independent model tester, before any release.
- **Showed:** the file's `formula_terms` named a variable that it did not hold.
- **Cause:** a term that is an array is no longer copied into its neighbours' labels.
- **Fix:** an export adds the arrays that its formulas name, from the same snapshot. If one is gone or doesn't fit, the file has no such formula.
- **Tests:** `xarray/export_of_one_variable_lacks_its_surface_pressure`.
- **Cost:** such an export looks its arrays up twice.

# An append from Python ignored a projection and hybrid coefficients

- **Showed:** the new values silently got the array's. Also, `fetch_add` stored 2 in a mask.
- **Found by:** an independent test of the fixes, before any release.
- **Cause:** only the variable's own coordinates were compared, and only the increment was fitted.
- **Fix:** all the Dataset's labels are compared, with a warning for any that the array lacks. On a mask, `fetch_add` checks the sum.
- **Tests:** `xarray/python_append_ignores_projection_and_terms` and `xarray/fetch_add_stores_two_in_a_mask`.
- **Cost:** such appends now raise.

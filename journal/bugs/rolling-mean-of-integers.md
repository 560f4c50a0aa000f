# A rolling mean of integers failed

- **Showed:** `rolling(...).mean()` of an integer array raised `tarn.Error`, as an integer was made from NaN.
- **Found by:** a tester (model) of the clients.
- **Cause:** xarray converts the windows' counts to the array's type, and they are NaN where a window is short. So is the sum that it divides by them.
- **Fix:** a divisor is not converted where the dividend is NaN, as the quotient is NaN for any.
- **Tests:** `test_a_rolling_mean_of_integers` in `tests/python/test_computations.py`.
- **Cost:** none.
- **Tried:** on paper, to wrap xarray's `Rolling`, whose private methods change between versions.

# Some quantiles, squares and rounded masks had other types than NumPy's

- **Found by:** an independent test that compared random chains of operations with plain xarray.
- **Showed:** `quantile(0.3, method="higher") == 0.1` missed a float32 0.1, and the sum of two rounded masks was never 2. `mask ** 2` was int64 and not int8.
- **Cause:** every quantile was float64, and `round` and `**` lacked NumPy's special cases.
- **Fix:** a quantile that only picks a value keeps its type, a rounded mask holds floats, and `** 2` is a square wherever NumPy takes one.
- **Test:** `test_a_result_goes_on_in_numpys_type`.
- **Cost:** arithmetic on such integers now wraps where NumPy's does.
- **Left as it is:** among NaN and minus infinity, NumPy's `nanargmax` may give the place of a NaN. Tarn gives that of a number, as bottleneck does.

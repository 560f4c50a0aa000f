# Quantiles beside infinities, and medians, differed from xarray's

- **Showed:** the 0.5 quantile of 1, 2 and infinity was 2, where xarray gives NaN. The median of -1e308 and 1e308 was minus infinity, and that of two values that nearly cancel was off by more than 1e-12.
- **Found by:** comparing with xarray in memory.
- **Cause:** one formula served both, with special cases for infinities. NumPy interpolates a quantile with none, and takes a mean for a median.
- **Fix:** each has NumPy's formula.
- **Tests:** `test_quantiles_beside_infinities_are_numpys` and the two after it, in `tests/python/test_computations.py`.
- **Cost:** a quantile beside an infinity is now NaN wherever NumPy's is, though the old answer was the mathematical one. `lower`, `higher` and `nearest` still give that.
- **Tried:** on paper, to keep the old answers and note them. The manual promises xarray's.

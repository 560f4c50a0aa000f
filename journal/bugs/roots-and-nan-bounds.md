# `** 0.5` and `clip` differed from xarray's beside infinities and NaN

- **Showed:** minus infinity to the power 0.5 was infinity, not NaN, and after the first fix still so for `np.array(0.5)`. `clip` to a single bound that is NaN gave NaN everywhere, where NumPy before 1.25 ignores the bound.
- **Found by:** comparing about 350 operations, on ten kinds of data, and 5,000 chains of them with xarray in memory.
- **Cause:** NumPy's operator takes a square root, and its old `clip` has a special case.
- **Fix:** both follow NumPy.
- **Tests:** `test_roots_and_bounds_that_are_not_finite` in `tests/python/test_computations.py`.
- **Cost:** none.
- **Tried:** nothing else. Two differences remain in which memory's answer is garbage: NumPy overflows in a quantile of int8, and xarray gives a padded mask of equal values a variance.

# `xr.dot` wrapped the product of two narrow integers

- **Showed:** a weighted sum of squares was 400 times too small.
- **Found by:** an independent model tester.
- **Cause:** factors were multiplied in pairs, each in its own type.
- **Fix:** the first is converted to the type of the result.
- **Tests:** `xarray/dot_of_three_wraps_small_integers`.
- **Cost:** none.

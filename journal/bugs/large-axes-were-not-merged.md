# `argmax` along several axes, and `stack`, were refused beyond 2^24 elements

- **Showed:** `tas.argmax(...)` raised `ValueError` for 17 maps of ERA5.
- **Found by:** a tester (model) of the clients.
- **Cause:** xarray merges the axes first, and a view needs a table of indices for each, as long as the merged axis.
- **Fix:** a view finds each index by a divisor and a modulus. Lanes that lie within one row of the input are still read as a row.
- **Tests:** `test_argmax_of_many_maps` and the two before it in `tests/python/test_wrapped_xarray.py`, and `python/stack_of_a_large_array`.
- **Cost:** a division for each element of lanes that cross a row. It was not timed.
- **Tried:** to have such a reshape wait, so that a reduction along its axis reduced the source's axes. That mended `argmax`, and not `stack`.

# `argmax` along several axes, and `stack`, were refused beyond 2^24 elements

- **Showed:** `tas.argmax(...)` raised `ValueError` for 17 maps of ERA5.
- **Found by:** a tester (model) of the clients.
- **Cause:** xarray merges the axes first, and a view needs a table of indices for each, as long as the merged axis.
- **Fix:** such a reshape waits (`Merged`), and a reduction along its axis reduces the source's axes. `stack` is still refused, with a message that says what to do.
- **Tests:** `test_argmax_of_many_maps` and the one before it in `tests/python/test_wrapped_xarray.py`. `python/stack_of_a_large_array` is expected to fail.
- **Cost:** none.
- **Tried:** on paper, a divisor and a modulus in place of the tables. Every part of the cluster that reads or composes views would have to learn them.

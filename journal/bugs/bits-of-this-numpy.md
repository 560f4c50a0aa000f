# Some sums and types were not those of the user's NumPy

- **Showed:** the last digits of sums along stacked axes, along axes picked by evenly spaced lists, and over 8,192 terms in NumPy 1. There, too, an array
  and a computed single integer gave a wider type. The manual had been narrowed to allow all these.
- **Found by:** the review of 0.2.0, and a comparison of random chains of operations with xarray in memory.
- **Cause:** an expression knew the order of its axes, but not whether NumPy could merge them without a copy, nor NumPy's version.
- **Fix:** each expression has the strides that NumPy's array would have, and a sum is cut where NumPy's buffer cuts it, which changed in 2.3. Under NumPy 1, a single
  integer whose value decides a type is computed at once. The result still computes it again from its own snapshot, and fails if it no longer fits.
- **Tests:** `tests/python/test_bits.py` and `test_integers.py`, with NumPy 1.24 and 2.4.
- **Cost:** such sums change in their last digits. Under NumPy 1, such a single value is computed twice, and the result wraps where NumPy's does.
- **Tried:** to use the value that was computed first would mix two snapshots. `dot` and `weighted` came [later](weighted-sums-in-another-order.md).

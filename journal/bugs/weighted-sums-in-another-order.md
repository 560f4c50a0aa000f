# Weighted sums and dot products lacked NumPy's bits

- **Showed:** the last digits of `weighted(...).mean()` and `xr.dot`. The manual had been narrowed to allow it.
- **Found by:** a tester (model) of the fix for sums' bits.
- **Cause:** they were added as `np.sum` adds, but xarray uses `np.einsum`. That was thought to depend on the processor. It depends only on the build: its loops use the
  baseline's vectors, which on x86-64 hold two doubles and have no fused multiplication.
- **Fix:** `einsum_order.py` works out from the operands' strides which terms NumPy's inner loop gets, and which of its loops that is. `Adding` has their three orders.
- **Tests:** `test_weighted_*` in `tests/python/test_bits.py`. A model of the order also gave `np.einsum`'s bits in over 8,000 random layouts each, with NumPy 1.24 and 2.4.
- **Cost:** such results change in their last digits.
- **Tried:** BLAS's bits, which xarray gets through `opt_einsum`, and those of a NumPy for other vectors, differ between machines. A result that is the same on any cluster can't have them all.

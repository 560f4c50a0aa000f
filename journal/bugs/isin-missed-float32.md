# `isin` missed inexact numbers among float32 values

- **Showed:** `pr.where(~pr.isin([-99.9, 1e20])).mean()` was 2e19 for 3.
- **Found by:** a tester (model) of the clients.
- **Cause:** the list was compared in float64. NumPy 1 compares a short list one number at a time, and so in float32.
- **Fix:** a list that is short by NumPy's rule is rounded as NumPy would.
- **Tests:** `tests/python/test_computations.py`, among the comparisons of float32.
- **Cost:** none.
- **Tried:** nothing else.

# A shifted mask took no `&`

- **Showed:** `mask.shift(time=1).fillna(False) & other` raised `TypeError`, and so did `|`, `^` and `~`.
- **Found by:** a tester (model) of the clients.
- **Cause:** floats stand for the objects in which xarray holds such a mask, and floats have no such operators.
- **Fix:** a lazy array knows that its floats stand for objects, and these operators treat them as Python's integers. NaN or a fraction fails.
- **Tests:** `test_a_shifted_mask_combines_with_others` in `tests/python/test_computations.py`.
- **Cost:** `~` gives -1 and -2, as it does in xarray.
- **Tried:** on paper, to give integers. Those would pass for indices in `a[mask]`, which xarray refuses.

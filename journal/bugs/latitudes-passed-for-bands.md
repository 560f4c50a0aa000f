# Latitudes 1, 2, 3 passed for 10, 20, 30

- **Showed:** a table of the one was stored in an array of the other.
- **Found by:** reading the limits of [the fix that took bands](coarser-labels-were-refused.md).
- **Cause:** they are what `lat // 10` gives.
- **Fix:** bands' numbers are taken only for an axis that lies within the bands, as cells' centres do.
- **Tests:** `test_bands_that_pandas_has_grouped_by` in `tests/python/test_agreement.py`.
- **Cost:** a table by `lat // 10` is refused for an array on the bands' lower edges. `lat // 10 * 10` fits that exactly. Latitudes 1, 2, 3 still can't be told from the bands of 15, 25, 35.
- **Tried:** on paper, to take no bands' numbers. That would refuse the usual way to grid stations, which 0.2.0 took.

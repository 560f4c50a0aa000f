# Latitudes 1, 2, 3 passed for 10, 20, 30 and for 15, 25, 35

- **Showed:** a table of the one was stored in an array of the other.
- **Found by:** reading the limits of [the fix that took bands](coarser-labels-were-refused.md).
- **Cause:** they are what `lat // 10` gives.
- **Fix:** bands' numbers are refused, as nothing tells them from other places.
- **Tests:** `test_bands_that_pandas_has_grouped_by` in `tests/python/test_agreement.py`, and `python/vague_labels_pass_for_others`.
- **Cost:** a table by `lat // 10`, which 0.2.0 took, needs `lat // 10 * 10` or `np.asarray`.
- **Tried:** to take the numbers only for an axis that lies within the bands, as cells' centres do. Latitudes 1, 2, 3 then still passed for 15, 25, 35.

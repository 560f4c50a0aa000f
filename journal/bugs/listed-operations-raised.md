# Operations that the manual lists raised `TypeError`

**Showed:** `python/listed_operations_raise`: `argmax` over a list of axes, and `<<` and `>>`.

**Cause:** `numpy.unravel_index` and the shifts had no implementation. **Fix:** they have one.

**Tests:** the case, and `tests/python/test_integers.py`. **Cost:** none. **Failed attempts:** none.

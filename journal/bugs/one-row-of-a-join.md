# A reduction that was then joined had rows of wrong numbers

**Showed:** `python/rearranged_reduction`. `tas.mean("time").roll(lat=5)` had one wrong latitude, and `cumsum` could crash a worker.

**Cause:** `evaluate_join` gave a part of one row the tile's step from row to row. A reduction over one row uses the rows for its
terms, so it read term *k* from latitude + *k*.

**Fix:** a part of one row has no such step.

**Tests:** the case, and `tests/python/test_chains.py`, which draws chains of operations on extents that straddle the tiles.
1,200 seeds agree with xarray.

**Cost:** none. **Failed attempts:** none.

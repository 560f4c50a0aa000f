# One xarray result mixed several states of an array

**Showed:** `python/load_dataset_two_snapshots` and `python/five_axes_many_snapshots`. A `save` did the same with its variables and
computed coordinates.

**Cause:** Python made one call for each variable, and for each index of a result of over four axes. Each call took a snapshot.

**Fix:** `read` and `save` take all their expressions at once, and one plan computes them in one step. A result of over four axes
is held with its shortest neighbouring axes merged (`storable.cpp`). `save` computes into hidden arrays, and then names them.

**Tests:** the cases, and `tests/python/test_snapshots.py`.

**Cost:** two more calls to the catalog for each saved array. `load` holds the hidden arrays of all a Dataset's variables at once.

**Rejected:** computing first and then copying into each named array, which doubles the time and the quota that a save needs.

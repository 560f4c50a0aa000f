# A lazy array passed for NumPy's

- **Showed:** a function given to `apply_ufunc` that subtracted through a slice returned its input unchanged. One that stepped along time had not ended after 60 s on 70 KB.
  `v = a.values; v[key] = x` changed only a copy. After any array was opened, `ffill` raised for every `DataArray`.
- **Found by:** a tester (model) that tried a climate lab's ordinary jobs.
- **Cause:** `-=` only rebound a name, xarray hands a function any array that has no chunks, and opening an array turned off bottleneck for the whole process.
- **Fix:** an array knows its views that are still in use (`_lazy/aliases.py`). Arithmetic in place changes it and them, and raises if it is a view of something that is still in use.
  Values that are read are read-only. `apply_ufunc` reads its arguments unless the function is xarray's or NumPy's, and only windows over lazy arrays pass bottleneck by (`_foreign_code.py`).
- **Tests:** `tests/python/test_like_numpy.py`, `python/own_function_loses_its_writes`, `python/own_recurrence_hangs`, `python/open_breaks_ffill` and `python/values_assignment_is_lost`.
- **Cost:** a program that edits its own copy needs `.values.copy()`. A function that `apply_ufunc` used to run on the cluster must be called directly.
- **Tried:** to [read the caller's bytecode](assignment-to-values-was-lost.md), which missed every write through a name. On paper, to refuse all arithmetic in place, which would catch the common and
  harmless `tas -= 273.15`. To write through views would follow NumPy, but xarray over Dask or a file doesn't, so either answer would surprise somebody.
- **Later:** a second tester (model) found that `-=` reached the result of `unstack` and missed that of `conj`, and that `np.max(a, 0, out)` ignored `out`. Those are fixed.
  So are `-=` beside a shallow copy of a single number, and beside `xr.dot` of one array. NumPy's `add.at` writes even to a read-only array, so `.values` now gives a subclass that refuses it (`python/copies_where_numpy_shares`).
- **Last:** `np.asarray` always gives NumPy's own class, so `np.add.at` still wrote to that copy (`python/ufunc_at_writes_to_a_copy`). The cause is NumPy's: 1.24.2 and 2.5.4 both
  change a plain `np.zeros(2)` whose `writeable` flag is off, and no hook sees the call; 2.5.5 raises. But there the array does change, and here the write was lost. So under the older ones each copy now has a checksum, which is compared when the copy
  is dropped and before each computation, and a change raises there (`_lent_copies.py`). That costs a pass over each copy that is in use, of at most 128 MiB. Read-only pages would crash the program instead.
- **At the call:** that error came late, or never if nothing more was computed. So under those versions `ufunc.at` is now wrapped, and refuses a lent copy at once. The checksums stay for a method that was bound earlier.

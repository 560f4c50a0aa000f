# A replacement by untraced values dropped a write

- **Found by:** an independent model tester, before any release, and a review.
- **Showed:** values from `a[...]`, another thread, Dask, pickle or a file overwrote another program's write. A program's own `dask.array.store` made a needless conflict.
- **Cause:** a thread remembered a read only when its values left xarray by a known way, and could not tell its program's writes from others'.
- **Fix and cost:** see [past reads](../past-reads.md).
- **Tests:** `xarray/values_of_unknown_origin_overwrite_a_write`, `replacement_by_rechunked_loaded_values_loses_a_write`, `own_dask_store_makes_a_replacement_conflict`,
  `test_past_reads.py`, and `blocks.History.OwnSessionsExcuseNoOtherWriteInAnyDrawnOrder`.

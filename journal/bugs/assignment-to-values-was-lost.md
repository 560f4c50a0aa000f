# `a.values[key] = x` did nothing

- **Showed:** after `pr.values[pr.values < 0] = np.nan`, the mean of a `DataArray` on the cluster still counted those cells, also after `.load()`.
- **Found by:** a tester (model) of the clients.
- **Cause:** `.values` gives a new copy each time.
- **Fix:** it raises if the calling statement assigns to an element of that copy, which nothing could then read. [A read-only copy](lazy-arrays-passed-for-numpys.md) has since replaced this.
- **Tests:** `python/values_assignment_is_lost`.
- **Cost:** it reads the caller's bytecode. A write through a name, as in `v = pr.values; v[key] = x`, or by a function such as `np.putmask`, changes only the copy, as with Dask.
- **Tried:** on paper, a read-only copy. That would refuse every program that edits its own copy, and compiled libraries that ask for a writable buffer. To keep the copy in the `DataArray` would give stale values after the array is written.

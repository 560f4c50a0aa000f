# Results that Python computes remember their origins

**Decision.** A table beside NumPy's memory says which arrays a result was computed from, and xarray's operations pass that on. It is checked only where a write would be
dropped, or two states of one array would meet. [The design](../docs/internals/python.md#results-in-the-programs-memory) has the details.

**Options that lost,** all on paper:

- To make such results `LazyArray`s. They could no longer be assigned to or pickled, or hold text and complex numbers.
- A subclass of `ndarray`. Programs would see it, and xarray strips it in many places.
- To remember reads for the whole program. Replacing an array with values from a file would conflict because of an earlier plot.
- To check every origin, as a selection's places are checked. Nothing could be saved from an array that is being written, or after a scratch array's removal.
- To keep xarray's cache for the file engine. A step could use values that it had never read, and two variables could be of two instants.

**What stays.** Origins don't pass through NumPy's own functions on `.values`. [Past reads](past-reads.md) cover those.

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/python](../docs/internals/python.md).

### Results in the program's memory

Unlike a claim, an origin must still hold only if a transaction also reads or replaces its array. So such a result can always be saved
under another name. Origins that meet each other, or a read, must share an instant (`src/caller/library/origins`). To show that, an
operation first notes how far every group's log has got. An array that has not been written since was the same at that operation's instant.

A thread waives its origins of an array when it replaces, removes or renames that array. It makes its own write as a step, whose blocks
then bear that commit's ID. Its origins go on from there if no block bears another.

The file engine's copy of a variable has an origin too, and is read again once that is outdated.

### When a result conflicts

These add to [reference/xarray](../docs/reference/xarray.md).

- An origin lasts through xarray's later operations. Once another program or thread has written or removed such an array, the
  result can't replace it, or be combined with its newer values or with values written to any other array since. After a thread's
  own removal, its results count as loaded.
- `a.isel(a.argmax(...))` and `np.flatnonzero` also read their places at once. If an array that such a selection read then
  changes, computing its result raises `tarn.Conflict`.
- These rules also cover what the file engine loads. It warns if a variable exceeds 128 MiB.

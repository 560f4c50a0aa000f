# A replacement depends on its thread's first read of the array

**Problem.** [Origins](origins-of-results-in-python.md) follow values only through xarray. SciPy, pandas, `.values` and `.persist()` lose them, and a save of such a
result in its array's place dropped other programs' writes. Each round had added methods to a list, and testers found more.

**Decision.** All values enter Python through `at_one_instant`, which now makes a *past read* of each array. It matters only to a replacement of that array.

- Values that stay in xarray carry their own past read, as they would an origin, and are judged by that. Once they leave it, their thread remembers it.
- A formula or graph that holds no array of the program's is read afresh, and needs none.
- Any other values count as coming from the first read that the thread remembers. After a conflict that read stays with the refused values, so to repeat the save fails again, while
  values that are computed anew pass. `.load()` clears it.

**Options that lost:**

- The latest read, as editors use. One look at the array after a rival's write would excuse the stale values.
- To remember every read, even of values that stay in xarray. That was built, and two existing cases met needless conflicts. A program that loads an array again and again beside a writer would conflict at each replacement.
- To renew past reads at the thread's own writes, as origins are. Each write would take about six requests for as long as the thread lives, after one plot.
- A subclass of `ndarray`. SciPy strips it.

**Cost.** A program that has taken an array's values out of xarray, which another then changes, gets a needless `Conflict` if it replaces that by unrelated values, or by ones that it took out again.
So does one that puts back what it had loaded. `steps/saved_values_keep_their_steps` and `xarray/values_in_memory_now_fail` each did that once, and now follow the error's advice.

**What stays.** These have no origin that could be checked, so they can still overwrite a write:

- values from `tarn.Array`'s own indexing, from another thread's `.values`, or from an earlier step's;
- stale values of unknown origin that are mixed with fresh ones of known origin, or saved in a step that reads the array again;
- loaded values that pass through a Dask graph, pickle, a file or `Variable.data`, which a tester of this design found;
- values that were read before the thread's own write to the array, if a rival writes after that.

## Not changed

A long save by a user who may only read a busy input still takes effect as of its snapshot. To be strictly serializable it must either keep the owner's writers out for
as long as it runs, which would let any reader stall an array, or fail for as long as the input is busy, which `python/reader_needs_write_right` forbids.

# A replacement depends on its thread's first read of the array

**Problem.** [Origins](origins-of-results-in-python.md) follow values only through xarray. SciPy, pandas, `.values` and `.persist()` lose them, and a save of such a
result in its array's place dropped other programs' writes. Each round had added methods to a list, and testers found more.

**Decision.** All values enter Python through `at_one_instant`, which now leaves the thread a *past read* of each array. It matters only to a replacement of that array.

- Loaded values carry their own past read, as they would an origin, and are judged by that.
- A formula or graph that holds no array of the program's is read afresh, and needs none.
- Any other values count as coming from the thread's first read. After a conflict that read stays with the refused values, so to repeat the save fails again, while
  values that are computed anew pass. `.load()` clears it.

**Options that lost,** on paper:

- The latest read, as editors use. One look at the array after a rival's write would excuse the stale values.
- The first read for all values. A program that loads an array again and again beside a writer would conflict at each replacement.
- To renew past reads at the thread's own writes, as origins are. Each write would take about six requests for as long as the thread lives, after one plot.
- A subclass of `ndarray`. SciPy strips it.

**Cost.** A program that has looked at an array, which another then changes, gets one needless `Conflict` if it replaces that by unrelated values.

**What stays.** These have no origin that could be checked, so they can still overwrite a write:

- values from `tarn.Array`'s own indexing, from another thread's `.values`, or from an earlier step's;
- stale values of unknown origin that are mixed with fresh ones of known origin, or saved in a step that reads the array again;
- values that were read before the thread's own write to the array, if a rival writes after that.

## Not changed

A long save by a user who may only read a busy input still takes effect as of its snapshot. To be strictly serializable it must either keep the owner's writers out for
as long as it runs, which would let any reader stall an array, or fail for as long as the input is busy, which `python/reader_needs_write_right` forbids.

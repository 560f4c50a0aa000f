# A replacement depends on its program's first read of the array

**Problem.** [Origins](origins-of-results-in-python.md) follow values only through xarray. SciPy, pandas, `.values` and `.persist()` lose them, and a save of such a
result in its array's place dropped other programs' writes. Each round had added methods to a list, and testers found more.

**Decision.** Every read whose values come into Python is remembered for the whole program, whichever thread, step or call made it. A replacement conflicts if
another program has changed the array since the first of them. That needs no tracing, and tracing now only excuses:

- A formula or graph that can't take elements from an array of the program's is read afresh, and needs no past read. Weights and other smaller operands of arithmetic don't count.
- Values that have stayed in xarray go by their own read. Once their memory is handed out, or unknown values are mixed in, they go by the first read too.
- After a conflict, the next read becomes the first, and a formula that reads the array counts as one. The old one stays with the refused values, so to repeat the save fails again. `.load()` clears it.
- Another thread's change conflicts if it came after the saving thread's first read. Dask's threads act for the one that started them, so `dask.array.store` is no conflict.
  To go by the latest read let one look excuse stale values, as a tester showed.

**The program's own writes.** A block keeps only its last writer, so an own write would hide a rival's. Each replica now lists the last change of an array's latest 32 sessions,
and `Validate` may name the caller's sessions. The list is not saved, and no log entry depends on it. A replica that lacks it answers as before, which is a conflict.

**Options that lost:**

- The first form: a thread remembered a read only once its values left xarray by a known way. A tester passed them through Dask, pickle, a file and `Variable.data`.
  It also missed `tarn.Array`'s indexing, other threads and steps, and took a `store` by Dask's threads for a rival.
- The first read alone, with no tracing, on paper. A program that plots an array, waits for another to write it, and then loads and replaces it in xarray would conflict.
- The latest read, as editors use. One look at the array after a rival's write would excuse the stale values.
- To make each own write a step and renew the read, as origins do. After one read, every write would take about six requests.
- A subclass of `ndarray`. SciPy strips it.

**Cost.** A program that has read an array, which another then changes, gets a needless `Conflict` if it replaces that by unrelated values, or by ones that it took out again, even in a step.
Its next try passes if it reads again. The first `a[...]` of each array takes one more round of requests. After a node's restart, an own write may count as a rival's.

**What stays.** These can still overwrite a write:

- stale values that the program saves after it has been told of the conflict and has read again, or after it has itself replaced the array;
- stale values that reach fresh ones as single numbers, through `Variable.data`, or from within a function that is given to xarray or Dask;
- values that went by way of another stored array, or that a process read which opened the array by itself.

## A reader's long save

A long save by a user who may only read a busy input still takes effect as of its snapshot. It lasts from a read to a later commit, and a write may be confirmed between them. To
put the three in one order that agrees with the clock, one of them must wait or fail:

| what gives way | why not |
|---|---|
| the write waits | any reader could stall an array for hours |
| the save fails | it would fail for as long as the input is busy, where the manual promises a result |
| whoever looks for the result waits | any user could stall the operator's listings and backups, and the catalog would have to hold the name from the snapshot on |

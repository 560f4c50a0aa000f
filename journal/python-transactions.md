# Python's steps record their reads where they happen

**Decision.** Every read goes through one place in the binding, which claims the array for the open step and computation. All claims, and what was seen of the catalog, are
checked once, when the results get their names. [The design](../docs/internals/python.md#pythons-transactions) has the details.

**Options that lost,** all on paper:

- To search the result's formula for its inputs, as before. It misses every value that has passed through Python.
- To keep one C++ step open on a thread of its own. Each hidden array that a save creates would move its snapshot, and a step can't remove arrays.
- To let writes through a `tarn.Array` join a step. One commit would have to decide both an edit of the catalog and writes to groups. They are refused.
- To refuse at once any change from a thread without a step. That would catch unrelated threads, so they wait first. Threads that a step starts, and its pools' work, join it, but that alone would miss a worker behind a queue.
- To compute a selection's places again with its values, and compare them. It would conflict less, but can't be done for places that came from Dask or from Python.
- To validate a local scheduler's reads at its end. It could never finish beside a writer, and `dask.array.store` can't be repeated. It has a real snapshot.

**What stays.** A save by a user who may only read a busy input takes effect as of its snapshot on its second try, because such a user's locks last 5 s. Operations that xarray
runs in Python have [a weaker check](origins-of-results-in-python.md).

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/python](../docs/internals/python.md).

### Recording

The binding reaches arrays only through `python/native/transactions`. Before the first read of an array, a transaction
*claims* it: it notes the log index of the array's last change in each group. A look at the catalog leaves a *premise*,
which is a checksum of the array's ID, length and attributes, or of the names in a listing. That a claimed array still
exists is a premise too, because its groups hear of a removal only later. To pickle an array counts as reading it.

A formula carries the arrays that it will read, and the claims of any reads that were made to build it, such as the
places of a selection.

### Checking

| transaction | at its end | after a conflict |
|---|---|---|
| a step | Holds the claims while one edit checks the premises and names the new arrays. | It raises. |
| a save | The same. An append adds the claims to its extension's commit, and the catalog keeps the claimed arrays until that is decided. | It runs again with its inputs locked, unless it changes one of them. |
| any other computation | Validates all claims but those of its last read, whose instant it then has. | It runs again with its inputs locked, unless it has had effects. |

A user who may only read an array gets a brief lock on it. Such a save's second try leaves out the claims of its last
read, or it might never end.

Dask's local schedulers and xarray's file engine read many boxes, often for effects that can't be repeated. All the boxes
of one such computation come from one snapshot, and any formulas are computed before the first task runs.

### Threads

The open step passes to the threads that it starts and the work that it submits. Any other thread may be working for any step, so its reads join all that are
open, and its changes wait for them. If a step waits for that thread in turn, the change and the step fail after 5 s.

### Pools and interruptions

These add to [reference/xarray](../docs/reference/xarray.md).

- A pool that a saved step has made may be used again. Work that a step gives to a `ThreadPool` which it did not make itself may
  have a `tarn.step` of its own, which is saved whatever becomes of the other.
- From the first step on, Tarn wraps `Thread.start`, `ThreadPoolExecutor.submit`, `Future.add_done_callback` and the methods of
  `multiprocessing`'s pools.
- A step depends on all the values of each array that it reads at all, and on the attributes, lengths and names that it looks up.
- After Ctrl-C has interrupted a write, the next call waits until that write is decided. Using a pickled array raises `tarn.Error`
  if the array has been removed or is shorter.

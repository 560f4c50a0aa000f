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

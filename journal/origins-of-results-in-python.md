# Results that Python computes remember their origins

**Decision.** A table beside NumPy's memory says which arrays a result was computed from, and xarray's operations pass that on. It is checked only where a write would be
dropped, or two states of one array would meet. [The design](../docs/internals/python.md#results-in-the-programs-memory) has the details.

**Options that lost,** all on paper:

- To make such results `LazyArray`s. They could no longer be assigned to or pickled, or hold text and complex numbers.
- A subclass of `ndarray`. Programs would see it, and xarray strips it in many places.
- To remember reads for the whole program. Replacing an array with values from a file would conflict because of an earlier plot.
- To check every origin, as a selection's places are checked. Nothing could be saved from an array that is being written, or after a scratch array's removal.
- To keep xarray's cache for the file engine. A step could use values that it had never read, and two variables could be of two instants.

**What stays.** Origins don't pass through NumPy's own functions on `.values`.

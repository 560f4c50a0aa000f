# A replacement by a result that Python had computed dropped a write

- **Found by:** an independent test of Python's transactions.
- **Showed:** outside a step, saving `xr.apply_ufunc(f, a)` over `a` undid a write that another program had made meanwhile. `a.where(f(a))` could mix two states.
- **Cause:** the result was one of NumPy's arrays, which had no record of the read.
- **Fix:** [such results remember their origins](../origins-of-results-in-python.md).
- **Tests:** `xarray/replacement_by_own_function_loses_a_write`, and `tests/python/test_origins.py`.
- **Tried:** to waive an origin at any change by its own thread. An independent test showed that rivals' writes were then dropped again (`xarray/own_noop_lets_a_replacement_drop_anothers_write`).
- **Cost:** two more rounds for a read or a write while an earlier result of its array is held. A program that means to compare such results across another program's write must `.load()` the earlier one.

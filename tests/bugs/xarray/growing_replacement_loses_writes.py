"""`tarn.save(f(a), name, mode="w", append_dim="time")` silently drops other programs' saved writes to `a`.

Promise: docs/reference/xarray.md, the save raises Conflict "if it computes from the old array while another program writes
to that". docs/guarantees.md, promises 1 and 2.
What happens: one program counts with fetch_add in an element. Another replaces the array by `a + 0`, a formula on the
cluster, and gives append_dim. The saves succeed, and acknowledged increments are gone.
Expected: no increment is lost, as without append_dim.
How often: 3 of 3 runs.
Cause (read): python/tarn/_datasets.py, `_ready_to_grow` calls `dataset.compute()` before `add_computed` calls
`made.replace`, which then sees no input that reads the old array and does not guard it.
"""

# Open bug: expected to fail.

from _counting import judge

judge(
    """
say(control=trial("plain", field(0.0), lambda a, name: tarn.save(a + 0, name, mode="w")),
    trigger=trial("tas", field(0.0), lambda a, name: tarn.save(a + 0, name, mode="w", append_dim="time")))
"""
)

"""Replacing an array by a formula of itself loses another program's write, if the formula is computed in the program.

Promise: docs/reference/xarray.md, the save raises Conflict "if it computes from the old array while another program writes
to that". docs/guarantees.md, promises 1 and 2.
What happens: a step replaces tas by tas + 0. After that save and before the step ends, another program sets an element to
1000, and that returns. The step succeeds and the element is 1, if tas was opened with engine="tarn" and chunks, or given to
`dask.array.from_array`. In both, no value is read before the save begins. So it is with `xr.apply_ufunc` without chunks.
Expected: Conflict and 1000, as when tas comes from `tarn.open_dataarray`.
How often: always (3 of 3 runs).
Cause (read): python/tarn/_staging.py, `add_computed` finds the inputs by looking for `LazyArray`s in the result. A read
through `Array.__getitem__` or `read_together` leaves no trace there.
"""

# Open bug: expected to fail.

from _user_script import script
from rig import Cluster, undecided, verdict

seen = script(
    Cluster(),
    """
import dask.array
from tarn._xarray import TarnBackend  # It is engine="tarn", where the package is installed.
def trial(name, formula):
    tarn.save(field(), name)
    def work():
        tarn.save(formula(name), name, mode="w")
        subprocess.run([sys.executable, "-c", f"import tarn; tarn.open({name!r})[0, 0, 0] = 1000"], check=True, timeout=60)
    try:
        tarn.step(work)
    except tarn.Error:
        pass
    return float(tarn.open(name)[0, 0, 0])
say(control=trial("a", lambda name: tarn.open_dataarray(name, chunks={}) + 0),
    engine=trial("b", lambda name: xr.open_dataarray("tarn://" + name, engine=TarnBackend, chunks={}) + 0),
    from_array=trial("c", lambda name: field().copy(data=dask.array.from_array(tarn.open(name)) + 0)),
    apply_ufunc=trial("d", lambda name: xr.apply_ufunc(lambda x: x + 0, tarn.open_dataarray(name))))
""",
)
if seen.pop("control") != 1000:
    undecided("the control lost the write")
verdict(
    set(seen.values()) == {1000},
    f"1000 was saved, and after the replacement the element holds {seen}",
)

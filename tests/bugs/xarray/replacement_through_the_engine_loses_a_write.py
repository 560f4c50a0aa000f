"""A step that replaces an array by a formula of itself keeps another program's write, also if the
formula is computed in the program.
"""

from _user_script import script
from rig import Cluster, undecided, verdict

seen = script(
    Cluster(),
    """
import dask.array
from tarn._engine import TarnBackend  # It is engine="tarn", where the package is installed.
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

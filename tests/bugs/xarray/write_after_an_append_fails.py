"""A program that holds a result of an array can append to it, and then write to it."""

from _user_script import script
from rig import Cluster, undecided, verdict

seen = script(
    Cluster(),
    """
def tried(name, holds, write):
    days = field(1.0, 8)
    tarn.save(days[:4], name, append_dim="time")
    held = holds and [xr.apply_ufunc(lambda v: np.array(v) * 2, tarn.open_dataarray(name))]
    tarn.save(days[4:], name, append_dim="time")
    try: write(tarn.open(name))
    except tarn.Error as error: return str(error)
    return float(tarn.open(name)[1, 0, 0])
writes = dict(map=lambda a: a.__setitem__(1, 5), element=lambda a: a.__setitem__((1, 0, 0), 5), add=lambda a: a.fetch_add((1, 0, 0), 4))
say(control=tried("control", False, writes["map"]), **{name: tried(name, True, one) for name, one in writes.items()})
""",
)
if seen["control"] != 5:
    undecided(str(seen))
verdict(set(seen.values()) == {5}, f"after an append, writes of 5 gave {seen}")

"""A replacement that conflicts passes when it is computed again, if nobody writes any more."""

from _user_script import script
from rig import Cluster, undecided, verdict

tries = script(
    Cluster(),
    """
land, weights = field(1.0) > 0, xr.DataArray(np.ones(30), dims="lat")
WAYS = dict(
    control=lambda name: tarn.open_dataarray(name).where(land),
    mask=lambda name: tarn.open_dataarray(name).where(land),
    chunks=lambda name: tarn.open_dataarray(name, chunks={}) * weights,
    unrelated=lambda name: field(2.0).load(),
)
for name in WAYS:
    tarn.save(field(), name)
    if name != "control": float(tarn.open_dataarray(name).mean())  # A notebook prints one number.
elsewhere(f"for name in {list(WAYS)}: tarn.open(name)[0, 0, 0] = 9")
def tries(name):
    for k in range(1, 6):
        try: return tarn.step(lambda: tarn.save(WAYS[name](name), name, mode="w")) and k
        except tarn.Conflict: pass
say(**{name: tries(name) for name in WAYS})
""",
)
if tries["control"] != 1:
    undecided(str(tries))
verdict(
    all(one in (1, 2) for one in tries.values()),
    f"tries until it was saved (None is never): {tries}",
)

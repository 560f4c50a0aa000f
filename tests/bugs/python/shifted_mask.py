"""shift, pad and coarsen, which the manual lists, work on a mask, as in a search for spells of hot days."""

from _script import check

check(
    """
local = xr.DataArray([290.0, 301, 302, 295, 303], dims="time")
remote, faults = tarn.save(local, "tas"), []
for what, work in {
    "control": lambda tas: (tas > 300).astype(float).shift(time=1).sum(),
    "shift": lambda tas: (tas > 300).shift(time=1).sum(),
    "pad": lambda tas: (tas > 300).pad(time=1).sum(),
    "coarsen": lambda tas: (tas > 300).coarsen(time=2, boundary="pad").mean().sum(),
}.items():
    wanted = float(work(local))
    try:
        assert float(work(remote)) == wanted
    except TypeError:
        faults.append(what)
assert "control" not in faults
bug("TypeError from " + ", ".join(faults)) if faults else right("all agree")
"""
)

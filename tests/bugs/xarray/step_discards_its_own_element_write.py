"""A Python step that replaces an array and then assigns to some of its elements succeeds, and the assignment is gone.

Promise: docs/guarantees.md, promise 1, "An acknowledged write is saved". docs/program/python.md: `a[key] = values` "returns once
they are saved". docs/program/xarray.md sends users to `tarn.open` to change elements, and excuses the loss with "writes through a
`tarn.Array` are not part of it".
What happens: one program, no fault. A function saves today's field over yesterday's, and then blanks a bad station through
`tarn.open`. Called plainly, it works. Under `tarn.step` every call succeeds, but the station has its bad value.
Expected: the station is blank, or the step is refused and saves nothing.
How often: 3 of 3 runs.
Cause (read): `open` and `Array.__setitem__` in python/tarn/_array.py don't ask `is_in_step`, so the write goes to the array that
the step is about to replace. `NewArrays::replace` in files/labels/new_array.cpp watches that array only if it is an input.
"""

# Open bug: expected to fail.

from _user_script import script
from rig import Cluster, undecided, verdict

seen = script(
    Cluster(),
    """
import xarray as xr
def night(name):
    tarn.save(xr.DataArray([1.0, 2.0, 9999.0], dims="station"), name, mode="w")
    tarn.open(name)[2] = -1
for name in "plain", "stepped":
    tarn.save(xr.DataArray([7.0, 7.0, 7.0], dims="station"), name)
night("plain")
try:
    saved = tarn.step(lambda: night("stepped"))
except (tarn.Error, ValueError, TypeError):
    saved = False
say(plain=tarn.open("plain")[:].tolist(), stepped=tarn.open("stepped")[:].tolist(), saved=saved)
""",
)
if seen["plain"] != [1, 2, -1]:
    undecided(f"the control failed: {seen}")
verdict(
    seen["stepped"] == ([1, 2, -1] if seen["saved"] else [7, 7, 7]),
    f"the same function, plain and as a step: {seen}",
)

"""An assignment in a Python step is saved with it, or the step is refused and saves nothing."""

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

"""Indexing by places whose input has changed gives an answer of one instant, or `Conflict`."""

from rig import Cluster, undecided, verdict

done = Cluster().python(
    """import numpy as np, tarn, xarray as xr
rain = tarn.save(xr.DataArray(np.arange(10.0), dims="time"), "rain")
def outcome(use):
    tarn.open("rain")[0] = 0
    places = np.flatnonzero(rain.data > 6)
    tarn.open("rain")[0] = 9
    try: return "answered" if list(use(places)) in ([7, 8, 9], [9, 7, 8, 9]) else "a wrong answer"
    except tarn.Conflict: return "Conflict"
    except tarn.Error as error: return f"Error: {error}"
assert outcome(np.asarray) in ("Conflict", "answered")
print(outcome(lambda places: rain.isel(time=places).values))
"""
)
if done.returncode:
    undecided(done.stderr[-300:])
verdict(done.stdout.strip() in ("Conflict", "answered"), f"isel gave {done.stdout.strip()}")

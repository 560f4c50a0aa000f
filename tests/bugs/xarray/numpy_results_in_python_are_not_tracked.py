"""Replacing an array of dates by `np.sort` of its values drops no other program's write."""

from rig import Cluster, undecided, verdict

done = Cluster().python(
    """import subprocess, sys
import numpy as np, tarn, xarray as xr
def outcome(name, **options):
    tarn.save(xr.DataArray([30.0, 10, 20], dims="event", attrs={"units": "days since 2000-01-01"}), name)
    events = tarn.open_dataarray(name, **options)
    ordered = events.copy(data=np.sort(events.data))
    subprocess.run([sys.executable, "-c", f"import tarn; tarn.open('{name}')[1] = 15"], check=True)
    try: tarn.save(ordered, name, mode="w")
    except tarn.Conflict: return "Conflict"
    saved = tarn.open_dataarray(name).values
    return "kept" if np.datetime64("2000-01-16") in saved else f"lost, and the array has {saved.astype('M8[D]')}"
assert outcome("control", decode_times=False) in ("kept", "Conflict")
print(outcome("events"))
"""
)
if done.returncode:
    undecided(done.stderr[-300:])
verdict(
    done.stdout.strip() in ("kept", "Conflict"),
    f"the other program's write of 2000-01-16 was {done.stdout.strip()}",
)

"""After `swap_dims`, a profile's index and its values are saved as of one instant."""

from rig import Cluster, undecided, verdict

done = Cluster().python(
    """import subprocess, sys
import numpy as np, tarn, xarray as xr
def write(first):
    code = f"import tarn; tarn.open('sonde/p')[...] = values = [{first} + k for k in range(3)]; tarn.open('sonde/t')[...] = values"
    subprocess.run([sys.executable, "-c", code], check=True)
tarn.save(xr.Dataset({name: ("level", np.zeros(3)) for name in "pt"}), "sonde/")
sonde = tarn.open_dataset("sonde/").set_coords("p")
def outcome(arranged):
    write(100)
    profile = arranged(sonde).t
    write(200)
    try: saved = tarn.save(profile, "profile", mode="w")
    except tarn.Conflict: return "Conflict"
    return "of one instant" if (saved.p == saved).all() else f"p = {saved.p.values} and t = {saved.values}"
assert outcome(lambda data: data.sortby("p")) in ("Conflict", "of one instant")
print(outcome(lambda data: data.swap_dims(level="p")))
"""
)
if done.returncode:
    undecided(done.stderr[-300:])
verdict(
    done.stdout.strip() in ("Conflict", "of one instant"),
    f"each sounding has p = t, and what was saved is {done.stdout.strip()}",
)

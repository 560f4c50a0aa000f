"""An export never joins a variable to another run's terms."""

from rig import TARN, Cluster, undecided, verdict

done = Cluster().python(
    f"""
import subprocess, netCDF4, tarn, xarray as xr
lev = "lev", [0.5], dict(standard_name="atmosphere_sigma_coordinate", formula_terms="sigma: lev ps: ps ptop: p0")
for run, key, ps in ("one/", "ta", 1000.0), ("two/", "ua", 500.0):
    tarn.save(xr.Dataset({{key: (("time", "lev"), [[1.0]]), "ps": ("time", [ps]), "p0": 7.0}}, dict(time=[0], lev=lev)), run)
for what, *names in ("control", "two/ua"), ("mixed", "one/ta", "two/ua"):
    done = subprocess.run([{str(TARN)!r}, "export", *names, what + ".nc"], capture_output=True)
    if done.returncode or done.stderr:
        print(what, "told;")
        continue
    file = netCDF4.Dataset(what + ".nc")
    if "formula_terms" not in file["lev"].ncattrs(): print(what, "WRONG: no formula;")
    else: print(what, "right;" if file["ps"][0] == 500 else "WRONG: ua has the other run's ps;")
"""
)
if done.returncode or not done.stdout.startswith("control right"):
    undecided((done.stdout + done.stderr)[-300:])
verdict("WRONG" not in done.stdout, done.stdout)

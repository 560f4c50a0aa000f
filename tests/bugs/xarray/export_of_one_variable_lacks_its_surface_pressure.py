"""An export of one variable on model levels has each term that its formula names."""

from rig import TARN, Cluster, undecided, verdict

done = Cluster().python(
    f"""
import subprocess, tarn, xarray as xr
lev = "lev", [0.5], dict(standard_name="atmosphere_sigma_coordinate", formula_terms="sigma: lev ps: ps ptop: p0")
tarn.save(xr.Dataset(dict(ta=(("time", "lev"), [[250.0], [251]]), ps=("time", [1000.0, 900]), p0=7.0), dict(time=[0, 1], lev=lev)), "run")
for what, name in ("control", "run/"), ("alone", "run/ta"):
    subprocess.run([{str(TARN)!r}, "export", name, what + ".nc"], check=True, capture_output=True)
    file = xr.load_dataset(what + ".nc")
    print(what, "dangles" if "ps: ps" in file.lev.attrs.get("formula_terms", "") and "ps" not in file else "whole", list(file))
"""
)
if done.returncode or not done.stdout.startswith("control whole"):
    undecided((done.stdout + done.stderr)[-300:])
verdict("dangles" not in done.stdout, done.stdout)

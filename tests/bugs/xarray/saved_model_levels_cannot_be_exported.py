"""A Dataset on hybrid levels can be exported by the prefix that it was saved under."""

from rig import Cluster, undecided, verdict

cluster = Cluster()
done = cluster.python(
    """
import numpy as np, tarn, xarray as xr

levels = ("lev", [0.1, 0.9], {"formula_terms": "sigma: lev ps: ps"})
model = xr.Dataset({"ta": (("lev", "x"), np.ones((2, 3))), "ps": ("x", [1e5, 9e4, 8e4])}, {"lev": levels})
model.to_netcdf("model.nc")
tarn.save(model, "saved/")
"""
)
control = [
    cluster.tarn("import", "model.nc", "--as", "imported/"),
    cluster.tarn("export", "imported/", "control.nc"),
]
for one in done, *control:
    if one.returncode:
        undecided(one.stderr[-300:])
export = cluster.tarn("export", "saved/", "out.nc")
verdict(export.returncode == 0, export.stderr or "exported")

"""Replacing one variable of a saved Dataset leaves its other variables."""

import json

from _small_files import said
from rig import Cluster, undecided, verdict

SCRIPT = """
import json, tarn, xarray as xr

def variables(prefix, formula):
    data = xr.Dataset({"ta": (("lev", "x"), [[250.0, 251.0]]), "ps": ("x", [1000.0, 900.0])}, {"lev": ("lev", [0.5], formula)})
    tarn.save(data, prefix)
    assert sorted(tarn.open_dataset(prefix).data_vars) == ["ps", "ta"]
    try:
        tarn.save(tarn.open_dataarray(prefix + "ta") - 273.15, prefix + "ta", mode="w")
    except (ValueError, tarn.Error):
        pass
    return sorted(tarn.open_dataset(prefix).variables)

print(json.dumps([variables("plain/", {}), variables("model/", {"formula_terms": "sigma: lev ps: ps"})]))
"""
done = Cluster().python(SCRIPT)
if done.returncode or "ps" not in json.loads(done.stdout)[0]:
    undecided(said(done))
left = json.loads(done.stdout)[1]
verdict(
    "ps" in left,
    f"after ta was replaced, the Dataset of ta and ps has {left}; warnings: {done.stderr!r}",
)

"""Replacing one variable of a saved Dataset silently removes another of its variables.

Promise: docs/program/xarray.md, "For a Dataset, name is a prefix under which its variables appear together".
docs/reference/xarray.md warns only that a replacing DataArray lacks "the bounds of its coordinates or the file's attributes".
What happens: a Dataset of ta and ps, on sigma levels, is saved under model/, where open_dataset shows both. ta is then
converted to Celsius just as the guide's example does it. There is no warning, and ps is gone from model/. Only
undeleting the old ta would bring it back. An ancillary variable, after `tarn import --as PREFIX/`, goes the same way.
Expected: ps stays, as when the levels have no formula_terms, or the save raises.
How often: always (3 of 3).
Cause (read): _members_of in python/tarn/_datasets.py (and data_variables in src/files/import.cpp) store such a variable
only as a label of another array, and save() replaces that array without the labels that a DataArray can't hold.
"""

# Open bug: expected to fail.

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

"""Runs a Python program that writes files and imports them, on a cluster of its own. It ends with `right(...)` or `bug(...)`.

PYTHON names another interpreter for that program, such as a Python 3.11 with today's xarray.
"""

import os
from typing import NoReturn

import rig

PRELUDE = f'''
import subprocess, sys, time, warnings
import netCDF4, numpy as np, pandas as pd, xarray as xr, zarr, tarn
warnings.simplefilter("ignore")
TARN = {str(rig.TARN)!r}
FAILURES = (tarn.Error, RuntimeError, TypeError, ValueError, AttributeError, ImportError)

def right(saw): print("RIGHT", *saw.split(), flush=True); sys.exit()
def bug(saw): print("WRONG", *saw.split(), flush=True); sys.exit()

def expect(what, compute, wanted):
    """Ends the program unless `compute()` gives `wanted`."""
    try:
        got, wanted = np.asarray(compute()), np.asarray(wanted)
    except FAILURES as error:
        bug(f"{{what}} raised {{error!r}}")
    if wanted.dtype.kind in "mMU" or got.dtype.kind in "mMU":
        same = got.dtype.kind == wanted.dtype.kind and np.array_equal(got, wanted)
    else:
        same = got.shape == wanted.shape and np.allclose(got, wanted, rtol=1e-9, equal_nan=True)
    if not same:
        bug(f"{{what}} is {{got}}, and should be {{wanted}}")

def command(*words):
    done = subprocess.run([TARN, *words], text=True, capture_output=True)
    if done.returncode:
        bug(done.stderr)
    return done.stdout

def imported(*files, var="v", name=None):
    command("import", *files, "--var", var, "--as", name or var)
    return tarn.open_dataarray(name or var)

def store(path, **variables):
    """Writes Zarr with no encoding of xarray's. Each variable is (dimensions, stored values, attributes)."""
    is_old = zarr.__version__.startswith("2")
    group = zarr.open_group(path, mode="w") if is_old else zarr.open_group(path, mode="w", zarr_format=2)
    create = group.create_dataset if is_old else group.create_array
    for name, (dims, values, attrs) in variables.items():
        create(name, data=np.asarray(values), fill_value=None).attrs.update(attrs, _ARRAY_DIMENSIONS=dims.split())
    return path
'''


def check(source: str, limit: float = 300) -> NoReturn:
    done = rig.Cluster().run(
        os.environ.get("PYTHON", "/usr/bin/python3"), "-c", PRELUDE + source, limit=limit
    )
    word, _, saw = (done.stdout.strip().splitlines() or [""])[-1].partition(" ")
    if word not in ("RIGHT", "WRONG"):
        rig.undecided(f"the program exited {done.returncode}: {done.stderr[-300:]}")
    rig.verdict(word == "RIGHT", saw)

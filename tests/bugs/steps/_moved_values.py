"""A job that adds 1 to a series, and an export of that series once it has."""

from rig import TARN, Cluster, must

PRELUDE = """
import numpy as np, tarn, xarray as xr
def days(first): return xr.DataArray([0.0], {"time": ("time", [first], {"units": "days since 2000-01-01"})}, name="v")
def job(name):
    try: tarn.step(lambda: tarn.save(tarn.open_dataarray(name) + 1, name, mode="w"), name=name + "/0")
    except tarn.Error as error: return "refused" if "--resume-steps" in str(error) else str(error)
    return int(tarn.open(name)[-1])
"""
cluster = Cluster()


def python(source: str) -> str:
    return must("/usr/bin/python3", "-c", PRELUDE + source, env=cluster.env).strip()


def tarn(*words: object) -> None:
    must(TARN, *words, env=cluster.env)


python(
    "days(0).to_netcdf('start.nc'); days(1).to_netcdf('plain.nc'); tarn.save(days(1), 'v'); job('v')"
)
tarn("export", "v", "stepped.nc")

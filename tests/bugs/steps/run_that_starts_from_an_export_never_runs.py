"""A program that loads its first state from an earlier job's export runs, once it follows the error's advice."""

import re

from rig import TARN, Cluster, must, undecided, verdict

JOB = """
import sys, tarn, xarray as xr
tarn.forget_job("experiment")
state = xr.load_dataarray(sys.argv[1])
for attribute in sys.argv[2:]: del state.attrs[attribute]
tarn.save(state, "state", mode="w")
tarn.accept_job("experiment")
try:
    for day in range(2): tarn.step(lambda: tarn.save(tarn.open_dataarray("state") + 1, "state", mode="w"), name=f"experiment/{day}")
    print(tarn.open("state")[0])
except tarn.Error as error: print(error)
"""
cluster = Cluster()
cluster.python(
    """
import tarn, xarray as xr
tarn.save(xr.DataArray([10], dims="x"), "plain")
tarn.step(lambda: tarn.save(xr.DataArray([10], dims="x"), "spun"), name="spin-up/0")
"""
)


def run(name: str, *deleted: str) -> str:
    return must("/usr/bin/python3", "-c", JOB, name + ".nc", *deleted, env=cluster.env).strip()


for name in "plain", "spun":
    must(TARN, "export", name, name + ".nc", env=cluster.env)
if (control := run("plain")) != "12":
    undecided(f"the control gave {control}")
if advice := re.search(r"delete the attribute (\w+)", said := run("spun")):
    said = run("spun", advice[1])
verdict(said == "12", f"after any advice, it gave {said}")

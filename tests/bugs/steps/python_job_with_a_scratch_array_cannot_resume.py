"""A Python job resumes, though its steps pass on one scratch array."""

import os

from _user_script import script
from rig import Cluster, verdict

cluster, CONTROL = Cluster(), "CONTROL" in os.environ
JOB = """
try:
    for k in range(3):
        tmp = f"tmp{k}" if CONTROL else "tmp"
        tarn.step(lambda: tarn.save(xr.DataArray([k]), tmp), name=f"job/prepare-{k}")
        if k == STOP: break
        if tarn.step(lambda: tarn.save(tarn.open_dataarray(tmp) + 1, f"out/{k}"), name=f"job/use-{k}"): tarn.remove(tmp)
    say(out=tarn.names("out/"))
except tarn.Error as error: say(out=str(error))
"""
script(cluster, f"CONTROL, STOP = {CONTROL}, 1" + JOB)
out = script(cluster, f"CONTROL, STOP = {CONTROL}, -1" + JOB)["out"]
verdict(out == ["out/0", "out/1", "out/2"], f"the resumed job gave {out}")

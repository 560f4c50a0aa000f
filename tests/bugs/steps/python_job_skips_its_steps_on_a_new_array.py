"""A Python job does not skip its days on an array that its first step has made anew."""

import os

from _user_script import script
from rig import TARN, Cluster, must, verdict

JOB = """
try:
    tarn.step(lambda: tarn.save(xr.DataArray([0]), "total"), name="init")
    for k in range(3): tarn.step(lambda: tarn.save(tarn.open_dataarray("total") + 1, "total", mode="w"), name=f"day{k}")
    say(total=int(tarn.open("total")[0]))
except tarn.Error:
    say(total="refused")
"""
cluster = Cluster()
script(cluster, JOB)
if "CONTROL" not in os.environ:
    must(TARN, "rm", "total", env=cluster.env)
    must(TARN, "job", "forget", "init", env=cluster.env)
total = script(cluster, JOB)["total"]
verdict(total in (3, "refused"), f"three days total {total}")

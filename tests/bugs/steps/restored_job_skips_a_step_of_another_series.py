"""A Python job whose arrays are restored one by one runs its later steps again, whatever their names."""

from _job import tarn
from _user_script import script
from rig import Cluster, verdict

JOB = """
for month in %r: tarn.step(lambda: tarn.save(xr.DataArray([1]), f"run/{month}"), name="run/" + month)
say(names=tarn.names("run/"))
"""
cluster = Cluster()
script(cluster, JOB % ["april"])
tarn(cluster, "backup", "backups")
both = script(cluster, JOB % ["april", "may"])["names"]
tarn(cluster, "rm", *both)
tarn(cluster, "restore", "backups", "run/april", "--job", "run")
names = script(cluster, JOB % ["april", "may"])["names"]
verdict(names == both, f"the resumed job left {names}")

"""A job whose arrays are gone throws, also on arrays of other names, and a shell can run the command that it names."""

import os
import re

from rig import BIN, Cluster, verdict

JOB = """
import sys, tarn, xarray as xr
try: print(tarn.step(lambda: tarn.save(xr.DataArray([1]), sys.argv[2]), name=sys.argv[1]))
except tarn.Error as error: print(error)
"""
cluster = Cluster()
for name in "run/1", "lone", "/first", "-x/1", 'it\'s $(touch made) "here"/a/1', "né\u00a0e/":

    def job(array: str) -> str:
        return cluster.run("/usr/bin/python3", "-c", JOB, name, array).stdout.strip()

    seen = [job("old"), job("old"), cluster.tarn("rm", "old").returncode]
    advice = re.search(r"`(tarn job forget .*)`", job("new"))
    path = {"PATH": f"{BIN}:{os.environ['PATH']}"}
    seen += [advice and cluster.run("sh", "-c", advice[1], env=path).returncode, job("new")]
    if seen != ["True", "False", 0, 0, "True"] or os.path.exists("made"):
        verdict(False, f"{name}: {seen}")
    cluster.tarn("rm", "new")
listed = cluster.tarn("job", "list", "run").stdout.splitlines()
unknown = cluster.tarn("job", "forget", "nothing")
verdict(len(listed) == 2 and "no job named" in unknown.stderr, f"{listed} {unknown.stderr}")

"""A program that runs through a restore gets errors for an array that the backup lacks, and not zeros and saved writes.

AS_USER=1 runs it with a user's key. LOSS=1 loses the array by `recover --accept-loss` instead.
"""

import os
import shutil

from _nodes import roll_back, start
from rig import SCRATCH, TARN, Cluster, must, verdict

PROGRAM = """
import tarn
a = tarn.create('a', (64,), 'int64'); a[...] = 7
print('saved', flush=True); input()
try:
    seen = a.sum(); a[...] = 5
    print(f'the sum of 64 sevens is {seen}, a new write returned, and the arrays are {tarn.names("")}')
except tarn.Error as error:
    print('error:', error)
"""
cluster = Cluster(3)
must(TARN, "user", "key", "ann", "--to", "ann", env=cluster.env)
cluster.down()
must("cp", "-a", cluster.dir, "backup")
cluster.up()
key = {"TARN_CLUSTER": str(SCRATCH / "ann/cluster.toml")} if os.environ.get("AS_USER") else {}
program = cluster.start("/usr/bin/python3", "-c", PROGRAM, env=key)
program.stdout.readline()
cluster.down()
roll_back(cluster, "backup", 0, 1, 2)
if os.environ.get("LOSS"):
    for node in (1, 2):
        shutil.rmtree(cluster.dir / f"node-{node}")
    start(cluster, 0, 1, 2)
    must("sleep", 2)
    must(TARN, "recover", "--yes", "--accept-loss", env=cluster.env)
cluster.up()
said = "".join(program.communicate("\n"))
verdict(said.startswith("error:"), said)

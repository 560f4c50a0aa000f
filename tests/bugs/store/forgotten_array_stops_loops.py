"""After a restore, an array that the catalog has forgotten fails no loop on a program's other arrays."""

from _nodes import prepare, roll_back
from rig import Cluster, must, verdict

PROGRAM = """
import tarn
old, new = tarn.open('old'), tarn.create('new', (8,))
new[...] = 1
print(flush=True); input()
for array in (old, old, new):
    try:
        print(array.sum())
    except tarn.Error:
        print('error')
"""
cluster = Cluster(3)
prepare(cluster, "tarn.create('old', (8,))[...] = 2")
cluster.down()
must("cp", "-a", cluster.dir, "backup")
cluster.up()
program = cluster.start("/usr/bin/python3", "-c", PROGRAM)
program.stdout.readline()
cluster.down()
roll_back(cluster, "backup", 0, 1, 2)
cluster.up()
lines = "".join(program.communicate("\n", timeout=200)).splitlines()
said = [line for line in lines if not line.startswith("tarn: waiting for the cluster")]
verdict(
    said == ["16.0", "16.0", "error"], f"the sums of the old array, twice, and of the new: {said}"
)

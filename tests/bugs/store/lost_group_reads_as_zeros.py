"""After `tarn recover --accept-loss` has begun some groups again, a read gives the saved values or an error that names the array."""

import shutil
import signal
import time

from rig import Cluster, undecided, verdict

cluster = Cluster(6)
made = cluster.python("import tarn\ntarn.create('rain', (96, 64), block=(1, 64))[...] = 5")
if made.returncode:
    undecided(made.stderr[-300:])
for node in 3, 4, 5:
    cluster.signal(node, signal.SIGKILL)
time.sleep(1)
for node in 3, 4, 5:
    shutil.rmtree(cluster.dir / f"node-{node}")
cluster.up("--only", 3, 4, 5)
time.sleep(2)
recovered = cluster.tarn("recover", "--yes", "--accept-loss")
print(recovered.stdout + recovered.stderr)
read = cluster.python("import tarn\nprint(tarn.open('rain').mean())")
if read.returncode:
    error = read.stderr.splitlines()[-1]
    verdict("rain" in error, error)
verdict(
    float(read.stdout) == 5,
    f"recover exited {recovered.returncode}; the mean of an array of fives is {read.stdout}",
)

"""A program whose array the catalog has forgotten gets errors, also if it had not yet written to it.

WRITTEN=1 leaves the trigger out: one element is written before the loss.
"""
import time
from _nodes import accept_arrays, kill, lose_disk, prepare, start, status, until
from rig import Cluster, undecided, verdict

PROGRAM = """
import os, tarn
a = tarn.create('a', (64, 1 << 15), 'int64')
if os.environ.get('WRITTEN'): a[:, 0] = 1
print('made', flush=True); input()
import threading
saved = []
def write(i):
    try: a[i, 0] = 5; saved.append(i)
    except tarn.Error: pass
threads = [threading.Thread(target=write, args=(i,)) for i in range(64)]
[t.start() for t in threads]; [t.join() for t in threads]
print(len(saved), f'of 64 writes returned as saved after the recovery; the arrays are {tarn.names("")}')
"""
cluster = Cluster(6)
prepare(cluster, "import time; time.sleep(1)")
kill(cluster, 2)
program = cluster.start("/usr/bin/python3", "-c", PROGRAM)
program.stdout.readline()
time.sleep(1)
lose_disk(cluster, 0, 1)
start(cluster, 0, 1, 2)
if not until(
    lambda: cluster.tarn("recover", "--yes", "--accept-loss").returncode == 0
    and status(cluster)["serving"],
    50,
    1,
):
    undecided("the cluster did not resume")
accept_arrays(cluster)
time.sleep(2)
said = "".join(program.communicate("\n"))
verdict(said.startswith("0 "), said)

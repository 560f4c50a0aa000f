"""One disk is rolled back and another emptied, while the third node has been down. A read gives the saved value or an error.

Its disks hold the same bytes as when one is replaced in a stopped cluster, so both must wait for the operator.
"""

from _nodes import client, prepare, roll_back, settle, start, status, until, vouch
from rig import Cluster, must, verdict

cluster = Cluster(3)
prepare(cluster, "tarn.create('a', (48, 64), 'int64', block=(1, 64))[...] = 1")
settle(cluster)
cluster.down()
must("cp", "-a", cluster.dir, "snapshot")
start(cluster, 1, 2)  # Node 0's machine doesn't come up.
vouch(cluster)  # The operator's word is true: no disk has been rolled back.
prepare(cluster, "tarn.open('a')[...] = 9")
cluster.down()
roll_back(cluster, "snapshot", 1)
must("rm", "-r", cluster.dir / "node-2")
start(cluster, 0, 1, 2)
until(lambda: status(cluster)["serving"], 8)
READ = """
from concurrent.futures import ThreadPoolExecutor
from collections import Counter
a = tarn.open('a')
def read(row):
    try: return int(a[row, 0])
    except tarn.Error: return 'error'
rows = Counter(ThreadPoolExecutor(48).map(read, range(48)))
print('stale' if set(rows) - {9, 'error'} else 'fine', dict(rows))
"""
found = client(cluster, READ, env={"TARN_WAIT": "3"}, limit=60)
print(cluster.tarn("status").stdout)
doubts = status(cluster).get("arrays_in_doubt")
verdict(
    not found.startswith("stale"),
    f"9 was saved. With no `tarn recover` since the rollback, rows by value: {found}. In doubt: {doubts}",
)

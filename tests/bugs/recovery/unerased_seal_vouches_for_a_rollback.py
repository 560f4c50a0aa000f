"""One disk is rolled back and another emptied, while the third has been unwritable. A read gives the saved value or an error."""

import time

from _nodes import client, prepare, roll_back, settle, start, status, until
from rig import SCRATCH, Cluster, must, verdict

cluster = Cluster(3)
prepare(cluster, "tarn.create('a', (48, 64), 'int64', block=(1, 64))[...] = 1")
settle(cluster)
cluster.down()
must("cp", "-a", cluster.dir, "snapshot")
flag = SCRATCH / "full"
(SCRATCH / "full.c").write_text(
    """
#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>
long pwritev(int f, const void* v, int n, long at) {
  if (!access(FLAG, F_OK)) return errno = ENOSPC, -1;
  return syscall(SYS_pwritev, f, v, n, at, 0);
}
"""
)
must("cc", "-shared", "-fPIC", f'-DFLAG="{flag}"', "full.c", "-o", "full.so")
start(cluster, 0, env={"LD_PRELOAD": str(SCRATCH / "full.so")})
time.sleep(1)
flag.touch()  # Node 0's disk takes no more writes.
start(cluster, 1, 2)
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
    f"9 was saved. With no `tarn recover`, rows by value: {found}. In doubt: {doubts}",
)

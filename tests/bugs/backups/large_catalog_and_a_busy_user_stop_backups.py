"""A backup succeeds while a program keeps creating arrays, though reading the catalog and taking a snapshot takes over 3 s.

Slow messages stand in for a catalog of some 300,000 arrays.
"""

import time

from _nodes import prepare
from rig import SCRATCH, Cluster, must, verdict

(SCRATCH / "slow.c").write_text(
    """
#include <sys/syscall.h>
#include <unistd.h>
long sendmsg(int to, const void* message, int flags) { usleep(220000); return syscall(SYS_sendmsg, to, message, flags); }
"""
)
must("cc", "-shared", "-fPIC", "slow.c", "-o", "slow.so")
cluster = Cluster(3)
prepare(cluster, "tarn.create('a', 10)")
BUSY = "import tarn, time\nwhile True: tarn.create('new', 10), tarn.remove('new'), time.sleep(0.1)"
busy = cluster.start("/usr/bin/python3", "-c", BUSY)
began = time.monotonic()
done = cluster.tarn(
    "backup", SCRATCH / "backups", env={"LD_PRELOAD": str(SCRATCH / "slow.so")}, limit=200
)
verdict(
    done.returncode == 0 and busy.poll() is None,
    f"after {time.monotonic() - began:.0f} s: {done.stdout} {done.stderr[-200:]}",
)

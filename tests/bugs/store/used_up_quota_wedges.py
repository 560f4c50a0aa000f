"""A cluster whose owner's disk quota is used up serves reads, removes arrays and then takes writes again, as on a full disk.

Under a user's quota, writes fail while statvfs shows the whole disk's free space. A small tmpfs and a preloaded statvfs stand in for that.
"""

import os
import sys

if "OWN_MOUNTS" not in os.environ:
    os.execvpe(
        "unshare", ["unshare", "-rm", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"}
    )

import atexit

from _nodes import client, count_up, prepare, settle
from rig import SCRATCH, Cluster, must, run, verdict

must("mount", "-t", "tmpfs", "-o", "size=400M", "tmpfs", SCRATCH)
atexit.register(run, "umount", "--lazy", SCRATCH)
os.chdir(SCRATCH)
(SCRATCH / "quota.c").write_text(
    """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <sys/statvfs.h>
static int more(int result, struct statvfs* facts) {
  facts->f_blocks += 1 << 26, facts->f_bfree += 1 << 26, facts->f_bavail += 1 << 26;
  return result;
}
int fstatvfs(int file, struct statvfs* facts) {
  return more(((int (*)(int, void*))dlsym(RTLD_NEXT, "fstatvfs"))(file, facts), facts);
}
int statvfs(const char* path, struct statvfs* facts) {
  return more(((int (*)(const char*, void*))dlsym(RTLD_NEXT, "statvfs"))(path, facts), facts);
}
"""
)
must("cc", "-shared", "-fPIC", "quota.c", "-o", "quota.so")
os.environ["LD_PRELOAD"] = str(SCRATCH / "quota.so")
cluster = Cluster(3)
prepare(cluster, "save('big', 19); save('keep', 1); tarn.create('count', (1,), 'int64')")
settle(cluster)
prepare(cluster, "try:\n    for i in range(100): save(f'more-{i}', 2)\nexcept tarn.Error: pass")
saved = count_up(cluster, 6000)
removed = cluster.tarn("rm", "big", limit=45)
found = client(
    cluster,
    """
import time
deadline = time.time() + 90
while True:
    try:
        tarn.open('keep')[...] = values(1, 2)
        break
    except tarn.Error:
        if time.time() > deadline: raise
        time.sleep(0.5)
print(check('keep', 1, 2))
""",
    limit=130,
)
cluster.down()
up = cluster.tarn("up", "--dir", cluster.dir, limit=60)
verdict(
    removed.returncode == up.returncode == 0 and found == "whole",
    f"after {saved} element writes, tarn rm exited with {removed.returncode} ({removed.stderr[:90]}), tarn up with {up.returncode}, and a write gave: {found}",
)

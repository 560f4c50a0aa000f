"""Writes that fail because syncs do, with no disk full, cost nobody a deleted array."""

import os
import time

from _nodes import client, kill, prepare, settle, status
from rig import SCRATCH, TARN, Cluster, must, verdict

(SCRATCH / "eio.c").write_text(
    r"""
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) {
  char mark[4096];
  sprintf(mark, "%s-%d", getenv("FAILING"), getpid());
  return access(mark, F_OK) ? syscall(SYS_fdatasync, fd) : (errno = EIO, -1);
}
"""
)
must("gcc", "-shared", "-fPIC", "eio.c", "-o", "eio.so")
os.environ.update(LD_PRELOAD=f"{SCRATCH}/eio.so", FAILING=f"{SCRATCH}/failing")
cluster = Cluster(6)
del os.environ["LD_PRELOAD"]
must(TARN, "user", "key", "ann", "--to", "ann", env=cluster.env)
ann = {"TARN_CLUSTER": f"{SCRATCH}/ann/cluster.toml"}
prepare(
    cluster,
    "save('live', 24)\nfor k in range(4): save(f'old{k}', 1); tarn.remove(f'old{k}')",
    env=ann,
)
settle(cluster)
now = status(cluster)
groups = {g["id"]: ({r["node"] for r in g["replicas"]}, g["leader"]) for g in now["groups"]}
followers = next(
    f for nodes, leader in groups.values() if not (f := nodes - {leader}) & groups["catalog"][0]
)
marks = [SCRATCH / f"failing-{cluster.pid(node)}" for node in followers]
for mark in marks:
    mark.touch()
WRITE = """
import tarn, threading, time
a, end = tarn.open('live'), time.time() + 10
def write(i):
    try: a[i] = 1
    except tarn.Error: pass
while time.time() < end:
    for k in range(24): threading.Thread(target=write, args=[k << 17]).start()
    time.sleep(2)
"""
writer = cluster.start("/usr/bin/python3", "-c", WRITE)
time.sleep(16)
for mark in marks:
    mark.unlink()
writer.kill()
kill(cluster, *followers)
cluster.up()
kept = client(cluster, "print(len(tarn.deleted()))", env=ann)
verdict(
    kept == "4",
    f"{kept} of Ann's 4 deleted arrays are left. {cluster.tarn('undelete', 'old0', env=ann).stderr}",
)

"""A restore is whole though the groups split, and all nodes are killed while a pack is delivered."""

import os
import sys
import time

if "OWN_NET" not in os.environ:  # It shapes a loopback of its own.
    os.environ["OWN_NET"] = "1"
    os.execvp(
        "unshare",
        [
            "unshare",
            "--net",
            "sh",
            "-c",
            'ip link set lo up && exec "$@"',
            "sh",
            sys.executable,
            *sys.argv,
        ],
    )

from _nodes import client, prepare, replicas, start, status, until
from rig import SCRATCH, TARN, Cluster, must, undecided, verdict

CONTROL = os.environ.get("CONTROL")
WATCH = """
import os, sys, time, numpy as np, tarn
a = tarn.open(tarn.names(".pending/leased/bac0bac0bac0")[0])
first = int(np.flatnonzero(a[...] == 0)[0])
print(flush=True)
while a[first] == 0: pass
for pid in sys.argv[1:]: os.kill(int(pid), 9)
"""
SLOW = r"""
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
// A read of the file that the link $SLOW names waits until that link is gone.
ssize_t pread(int fd, void* to, size_t size, off_t at) {
  struct stat own, slow;
  if (!fstat(fd, &own) && !stat(getenv("SLOW"), &slow) && own.st_ino == slow.st_ino) {
    char pid[16];
    sprintf(pid, "%d", getpid());
    symlink(pid, getenv("READER"));
    while (!access(getenv("SLOW"), F_OK)) usleep(10000);
  }
  return syscall(SYS_pread64, fd, to, size, at);
}
"""
(SCRATCH / "slow.c").write_text(SLOW)
must("gcc", "-shared", "-fPIC", "slow.c", "-o", "slow.so")
slow, reader = SCRATCH / "slow", SCRATCH / "reader"
backups = SCRATCH / "backups"
source = Cluster(4)
prepare(source, "save('a', 45)")
must(TARN, "backup", backups, env=source.env)
source.down()
pack = max((f for f in backups.glob("data/*/*/*") if f.is_file()), key=lambda f: f.stat().st_size)


def attempt() -> str:
    os.environ.update(LD_PRELOAD=f"{SCRATCH}/slow.so", SLOW=str(slow), READER=str(reader))
    cluster = Cluster(4)
    del os.environ["LD_PRELOAD"]
    reader.unlink(missing_ok=True)
    slow.symlink_to(pack)
    restore = cluster.start(TARN, "restore", backups)
    if not until(reader.is_symlink, 20):
        undecided("no node read the pack")
    loader = int(reader.readlink().name)
    time.sleep(3)  # The other nodes finish their packs.
    if CONTROL != "no-add":
        must(TARN, "add", env=cluster.env)
        if not until(
            lambda: (s := status(cluster))["groups_retired"] and not s["groups_splitting"], 20
        ):
            undecided("the groups did not split")
    if CONTROL != "no-kill":
        early = min(set(range(4)) - replicas(cluster)["catalog"])
        others = {node["pid"] for node in status(cluster)["nodes"]} - {loader}
        watcher = cluster.start("/usr/bin/python3", "-c", WATCH, loader, *others)
        watcher.stdout.readline()
    must(
        "tc",
        "qdisc",
        "add",
        "dev",
        "lo",
        "root",
        "tbf",
        "rate",
        "100mbit",
        "burst",
        "256k",
        "latency",
        "20ms",
    )
    slow.unlink()
    if CONTROL != "no-kill":
        watcher.wait(60)
    must("tc", "qdisc", "del", "dev", "lo", "root")
    if CONTROL != "no-kill":
        time.sleep(0.5)
        start(cluster, early)  # Machines don't all boot at once.
        time.sleep(6)
        cluster.up()
    out, err = restore.communicate(timeout=120)
    if restore.returncode:
        undecided(f"the restore failed: {err}")
    said = client(cluster, "print(check('a', 45))")
    cluster.down()
    return f"`tarn restore` said {out.splitlines()[-1]!r}, and the array is {said}"


for tries in range(1, 5):
    if not (saw := attempt()).endswith("whole"):
        verdict(False, f"in try {tries}, {saw}")
verdict(True, saw)

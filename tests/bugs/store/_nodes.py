"""What the store's cases share: killing and emptying a cluster's nodes, its status, and arrays whose values are known."""

import json
import re
import shutil
import signal
import time
from pathlib import Path
from typing import Any, Callable

from rig import SCRATCH, TARN, Cluster, must, undecided

# Python text for a client. The values don't compress, so an array takes its full size on disk.
VALUES = """
import sys, numpy as np, tarn
def values(mib, seed=1): return np.random.default_rng(seed).integers(1, 1 << 62, mib << 17)
def save(name, mib, seed=1): tarn.create(name, (mib << 17,), "int64")[...] = values(mib, seed)
def check(name, mib, seed=1):
    try:
        got = tarn.open(name)[...]
    except tarn.Error as error:
        return f"error: {error}"
    wrong = got != values(mib, seed)
    return f"wrong: {wrong.sum()} of {wrong.size} values differ, and {(got[wrong] == 0).sum()} of those are 0" if wrong.any() else "whole"
"""


def client(cluster: Cluster, source: str, **options: Any) -> str:
    """Runs Python after VALUES, and gives the last line that it printed, or else how it failed."""
    done = cluster.python(VALUES + source, **options)
    lines = (
        (
            done.stdout
            if done.returncode == 0
            else f"failed: {done.stderr.strip().splitlines()[-1:]}"
        )
        .strip()
        .splitlines()
    )
    return lines[-1] if lines else ""


def prepare(cluster: Cluster, source: str, **options: Any) -> None:
    if (said := client(cluster, source + "\nprint('done')", **options)) != "done":
        undecided(f"the set-up {said}")


def kill(cluster: Cluster, *nodes: int) -> None:
    pids = [cluster.pid(node) for node in nodes]
    for node in nodes:
        cluster.signal(node, signal.SIGKILL)
    until(lambda: not any(is_running(pid) for pid in pids), 10)


def is_running(pid: int) -> bool:
    try:
        return (
            bool(Path(f"/proc/{pid}/cmdline").read_text())
            or len(list(Path(f"/proc/{pid}/task").iterdir())) > 1
        )
    except OSError:
        return False


def lose_disk(cluster: Cluster, *nodes: int) -> None:
    kill(cluster, *nodes)
    for node in nodes:
        shutil.rmtree(cluster.dir / f"node-{node}")


def start(cluster: Cluster, *nodes: int, env: dict[str, str] | None = None) -> None:
    must(TARN, "up", "--dir", cluster.dir, "--only", *nodes, env=env)


def status(cluster: Cluster) -> dict[str, Any]:
    done = cluster.tarn("status", "--json")
    return (
        json.loads(done.stdout)
        if done.stdout.startswith("{")
        else {"nodes": [], "groups": [], "serving": False, "groups_moving": -1}
    )


def replicas(cluster: Cluster) -> dict[Any, set[int]]:
    return {
        group["id"]: {replica["node"] for replica in group["replicas"]}
        for group in status(cluster)["groups"]
    }


def is_healthy(cluster: Cluster) -> bool:
    """Whether every node is up and holds all its blocks, and no replica is on the move."""
    now = status(cluster)
    return (
        now["serving"]
        and now["groups_moving"] == 0
        and all(n["state"] == "up" and not n["blobs_missing"] for n in now["nodes"])
    )


def until(condition: Callable[[], Any], seconds: float, pause: float = 0.1) -> bool:
    end = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > end:
            return False
        time.sleep(pause)
    return True


def settle(cluster: Cluster, seconds: float = 60) -> None:
    if not until(lambda: is_healthy(cluster), seconds):
        undecided("the cluster did not settle")


def accept_arrays(cluster: Cluster) -> str:
    """Takes every array that a loss has put in doubt as it is."""
    return must(TARN, "accept", "--all", env=cluster.env)


def set_repair_after(cluster: Cluster, seconds: int) -> None:
    """Restarts the cluster."""
    must(TARN, "down", "--dir", cluster.dir)
    file = cluster.dir / "cluster.toml"
    file.write_text(
        re.sub(r"repair_after_s = \d+", f"repair_after_s = {seconds}", file.read_text())
    )
    cluster.up()


def slow_syncs() -> dict[str, str]:
    """An environment in which a node's syncs take 0.3 s."""
    (SCRATCH / "slow.c").write_text(
        """
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int file) { usleep(300000); return syscall(SYS_fdatasync, file); }
"""
    )
    must("cc", "-shared", "-fPIC", SCRATCH / "slow.c", "-o", SCRATCH / "slow.so")
    return {"LD_PRELOAD": str(SCRATCH / "slow.so")}


def hanging_writes(part_of_path: str, flag: Path) -> dict[str, str]:
    """An environment in which writes to some files, and new folders among them, don't return while `flag` exists."""
    (SCRATCH / "hang.c").write_text(
        r"""
#include <linux/fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static void hang_at(const char* path) {
  while (strstr(path, PART) && !access(FLAG, F_OK)) usleep(100000);
}
static void hang(int f) {
  char link[40], path[400] = {0};
  sprintf(link, "/proc/self/fd/%d", f);
  readlink(link, path, 399);
  hang_at(path);
}
int mkdir(const char* path, int mode) {
  char whole[4096] = {0};
  getcwd(whole, 2000);
  strncat(strcat(whole, "/"), path, 2000);
  hang_at(whole);
  return syscall(SYS_mkdirat, AT_FDCWD, path, mode);
}
long pwritev(int f, const void* v, int n, long at) { hang(f); return syscall(SYS_pwritev, f, v, n, at, 0); }
long write(int f, const void* v, size_t n) { hang(f); return syscall(SYS_write, f, v, n); }
"""
    )
    names = (f'-DPART="{part_of_path}"', f'-DFLAG="{flag}"')
    must("cc", "-shared", "-fPIC", *names, SCRATCH / "hang.c", "-o", SCRATCH / "hang.so")
    return {"LD_PRELOAD": str(SCRATCH / "hang.so")}


def roll_back(cluster: Cluster, backup: str, *nodes: int) -> None:
    """Takes stopped nodes' stores back as a disk's snapshot does, which no node can see."""
    for node in nodes:
        store = cluster.dir / f"node-{node}/store"
        for file in store.iterdir():
            if not Path(f"{backup}/node-{node}/store/{file.name}").exists():
                file.unlink()
        must("cp", "-a", f"{backup}/node-{node}/store/.", store)


def put_back(cluster: Cluster, backup: str, *nodes: int) -> None:
    """Replaces stopped nodes' folders by copies."""
    for node in nodes:
        shutil.rmtree(cluster.dir / f"node-{node}")
        must("cp", "-a", f"{backup}/node-{node}", cluster.dir)


def unfounded(nodes: int) -> Cluster:
    """A new cluster that has never run."""
    cluster = Cluster(nodes)
    cluster.down()
    file = cluster.dir / "cluster.toml"
    ports = iter(re.findall(r"port = \d+", file.read_text()))
    shutil.rmtree(cluster.dir)
    size = ("--nodes-per-host", nodes, "--threads", 1, "--memory", "256M")
    must(TARN, "init", "--dir", cluster.dir, *size, "127.0.0.1")
    file.write_text(re.sub(r"port = \d+", lambda _: next(ports), file.read_text()))
    return cluster


def on_machines(names: str) -> Cluster:
    """A new cluster that is not running, with a node for each letter, which names its machine."""
    cluster = unfounded(len(names))
    file, name = cluster.dir / "cluster.toml", iter(names)
    file.write_text(
        re.sub(r'machine = ".*"', lambda _: f'machine = "{next(name)}"', file.read_text())
    )
    return cluster


def applied(cluster: Cluster) -> dict[Any, dict[int, int]]:
    """How far each replica in the map has got, by group and node."""
    return {
        group["id"]: {r["node"]: r.get("applied") or 0 for r in group["replicas"]}
        for group in status(cluster)["groups"]
    }


def count_up(cluster: Cluster, times: int) -> str:
    """Adds to the array 'count' until that has been done so often, or stalls. Gives how often."""
    return client(
        cluster,
        f"""
import os, threading, time
count, saved = tarn.open('count'), 0
def add():
    global saved
    while saved < {times}: saved = count.fetch_add(0, 1) + 1
threading.Thread(target=add, daemon=True).start()
while (before := saved) < {times} and (time.sleep(3) or saved > before): pass
print(saved, flush=True)
os._exit(0)
""",
    )

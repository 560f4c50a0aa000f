"""A cluster whose nodes are each a machine in a rack, and more machines for it."""

import re
import subprocess

from _nodes import free_ports, on_machines
from rig import SCRATCH, TARN, Cluster, must

PORTS = free_ports()


def in_racks(racks: str) -> Cluster:
    """A running cluster with a machine for each letter, which names its rack."""
    cluster = on_machines("mnopqrstuvw"[: len(racks)])
    file, rack = cluster.dir / "cluster.toml", iter(racks)
    text = re.sub(r'rack = ".*"\n', "", file.read_text())
    file.write_text(
        re.sub(r'machine = ".*"', lambda line: f'{line[0]}\nrack = "{next(rack)}"', text)
    )
    cluster.up()
    return cluster


def start_added(cluster: Cluster, node: int) -> subprocess.Popen[str]:
    folder = SCRATCH / f"{cluster.dir.parent.name}-added-{node}"
    return cluster.start(TARN, "node", "--id", node, "--dir", folder, "--log", f"{folder}.log")


def add_machine(cluster: Cluster, node: int, rack: str) -> subprocess.Popen[str]:
    place = (
        "--host",
        "127.0.0.1",
        "--port",
        next(PORTS),
        "--machine",
        f"added{node}",
        "--rack",
        rack,
    )
    must(TARN, "add", *place, env=cluster.env)
    return start_added(cluster, node)


def syncs_of_a_hard_disk() -> dict[str, str]:
    """An environment in which a sync takes 30 ms."""
    (SCRATCH / "disk.c").write_text(
        """
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int file) { usleep(30000); return syscall(SYS_fdatasync, file); }
"""
    )
    must("cc", "-shared", "-fPIC", SCRATCH / "disk.c", "-o", SCRATCH / "disk.so")
    return {"LD_PRELOAD": str(SCRATCH / "disk.so")}

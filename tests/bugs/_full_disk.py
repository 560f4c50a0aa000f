"""A cluster of three nodes, of which the last has a small disk of its own. It needs `unshare -rm`, and must be imported first."""

import os
import sys

if "OWN_MOUNTS" not in os.environ:
    os.execvpe(
        "unshare", ["unshare", "-rm", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"}
    )

import atexit
import contextlib
import signal
import threading
import time

from rig import Cluster, must, run


def cluster_with_small_disk(memory: str = "256M") -> Cluster:
    cluster = Cluster(3, "--threads", 1, "--memory", memory)
    cluster.signal(2, signal.SIGKILL)  # The others stay up, and so can vouch for what is saved.
    time.sleep(1)
    must("mount", "-t", "tmpfs", "-o", "size=600M,mode=700", "tmpfs", cluster.dir / "node-2")
    atexit.register(run, "umount", "--lazy", cluster.dir / "node-2")
    atexit.register(cluster.down)
    cluster.up()
    return cluster


def keep_full(cluster: Cluster) -> None:
    """From now on another file takes all the free room of that disk, as a runaway log would."""
    file = os.open(cluster.dir / "node-2" / "other", os.O_WRONLY | os.O_CREAT)

    def fill() -> None:
        with contextlib.suppress(OSError):
            while True:
                os.write(file, bytes(1 << 20))

    def go_on() -> None:
        while True:
            time.sleep(0.02)
            fill()

    fill()
    threading.Thread(target=go_on, daemon=True).start()

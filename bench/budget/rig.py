"""Nodes that count as separate machines, so that TLS and the encoding of halos are on.

Each has a network namespace, and a disk that it shares with its workers.
"""

import json
import math
import os
import shutil
import struct
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from bed import BIN, address, call

THROTTLE = "bench-uneven-disk.so"
DISK = struct.Struct("d5q")  # As in uneven/disk.cpp.
DISK_TRAFFIC = ("store read", "store written", "spill read", "spill written")

# A node gives its workers an environment of its own making, and they see only their scratch folder.
CONFINE = """#!/bin/sh
folder=$TMPDIR
until [ -e "$folder/disk" ]; do folder=${folder%/*}; done
[ -e "$TMPDIR/disk" ] || ln "$folder/disk" "$TMPDIR/disk"
LD_PRELOAD=$LD_LIBRARY_PATH/THROTTLE BENCH_DISK_RATE=$TMPDIR/disk exec "$0-itself" "$@"
""".replace(
    "THROTTLE", THROTTLE
)


@dataclass(frozen=True)
class Machines:
    count: int
    threads: int
    memory: str
    disk_mb_s: float = math.inf
    link_mbit_s: int = 0  # No limit.


class Rig:
    """Programs run in the hub, which joins the nodes. `stack` takes it all down."""

    def __init__(self, bin: Path, machines: Machines, place: Path, stack: ExitStack) -> None:
        self.machines, self.stack = machines, stack
        self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=place)))
        self.bin = self.install(bin)
        self.env = os.environ | {
            "TARN_CLUSTER": str(self.folder / "cluster/cluster.toml"),
            "LD_LIBRARY_PATH": str(self.folder / "lib"),
        }
        self.hub = self.connect()
        self.nodes = self.start_nodes()

    def install(self, bin: Path) -> Path:
        """Makes a copy of the product whose workers have the throttle too."""
        for part, pattern in ("bin", "tarn*"), ("lib", "libtarn*.so*"):
            (self.folder / part).mkdir()
            for file in (bin.parent / part).glob(pattern):
                shutil.copy(file, self.folder / part, follow_symlinks=False)
        shutil.copy(BIN / THROTTLE, self.folder / "lib")
        confine = self.folder / "bin/tarn-confine"
        confine.rename(f"{confine}-itself")
        confine.write_text(CONFINE)
        confine.chmod(0o755)
        return confine.parent

    def space(self, host: int) -> str:
        return f"tarn-rig-{os.getpid()}-{host}"

    def connect(self) -> list[str]:
        count, hub = self.machines.count, self.space(self.machines.count)

        def ip(space: str, words: str) -> None:
            call("ip", "-n", space, *words.split())

        for host in reversed(range(count + 1)):
            space = self.space(host)
            call("ip", "netns", "add", space)
            self.stack.callback(call, "ip", "netns", "delete", space)
            if space == hub:
                ip(hub, "link add name rig type bridge")
            else:
                ip(hub, f"link add v{host} type veth peer name rig netns {space}")
                ip(hub, f"link set v{host} master rig up")
            ip(space, f"address add {address(host)}/16 dev rig")
            ip(space, "link set rig up")
            ip(space, "link set lo up")
            if space != hub and self.machines.link_mbit_s:
                limit = f"tbf rate {self.machines.link_mbit_s}mbit burst 256k latency 20ms"
                call("tc", "-n", space, *f"qdisc add dev rig root {limit}".split())
        return ["ip", "netns", "exec", hub]

    def start_nodes(self) -> list[subprocess.Popen[bytes]]:
        machines, nodes = self.machines, []
        sizes = ["--threads", str(machines.threads), "--memory", machines.memory]
        hosts = map(address, range(machines.count))
        call(self.bin / "tarn", "init", "--dir", self.folder / "cluster", *sizes, *hosts)
        for node in range(machines.count):
            home = self.folder / f"machine-{node}"
            home.mkdir()
            (home / "disk").write_bytes(DISK.pack(machines.disk_mb_s * 1e6, 0, 0, 0, 0, 0))
            command: list[str | Path] = ["ip", "netns", "exec", self.space(node), "env"]
            command += [f"LD_PRELOAD={self.folder}/lib/{THROTTLE}", f"BENCH_DISK_RATE={home}/disk"]
            command += [self.bin / "tarn", "node", "--id", str(node), "--dir", home / "node"]
            command += ["--log", home / "log"]
            nodes.append(self.stack.enter_context(subprocess.Popen(command, env=self.env)))
            self.stack.callback(nodes[-1].terminate)
        for _ in range(50):
            time.sleep(0.2)
            asked = [*self.hub, str(self.bin / "tarn"), "status", "--json"]
            status = subprocess.run(asked, env=self.env, capture_output=True).stdout
            if json.loads(status or "{}").get("serving"):
                time.sleep(0.5)
                return nodes
        sys.exit("The cluster did not start.")

    def disk_bytes(self) -> dict[str, int]:
        disks = [DISK.unpack(file.read_bytes())[2:] for file in self.folder.glob("machine-*/disk")]
        return dict(zip(DISK_TRAFFIC, map(sum, zip(*disks))))

    def link_bytes(self) -> int:
        links = json.loads(call(*self.hub, "ip", "-s", "-j", "link"))
        return sum(one["stats64"]["rx"]["bytes"] for one in links if one["ifname"][0] == "v")

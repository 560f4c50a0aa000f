"""Hundreds of machines on this one, each with a network and a process table of its own."""

import json
import os
import re
import shlex
import subprocess
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any

HUB = "10.8.0.1"


def make_hub() -> None:
    """Call it in a fresh network namespace."""
    batch("ip", ["link set lo up", f"addr add {HUB}/32 dev lo"])
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")


def batch(tool: str, lines: Iterable[str], enter: Iterable[str] = ()) -> None:
    subprocess.run([*enter, tool, "-batch", "-"], input="\n".join(lines), text=True, check=True)


class Machine:
    """It is routed through the hub by fixed entries, as the kernel learns only 1,024 neighbours."""

    def __init__(self, number: int, mbit: int, mtu: int, offloads: bool) -> None:
        self.address, self.device = f"10.9.{number // 250}.{number % 250 + 1}", f"v{number}"
        hold = ["unshare", "-n", "sh", "-c", "exec sleep infinity >&-"]
        self.holder = subprocess.Popen(hold, stdout=subprocess.PIPE)
        assert self.holder.stdout
        with self.holder.stdout as until_ready:
            until_ready.read()
        self.enter = ["nsenter", "-n", "-t", str(self.holder.pid)]
        far_end = f"name eth0 address 02:00:00:00:00:02 netns {self.holder.pid}"
        offload = "" if offloads else "gso_max_segs 1"
        outside = [
            f"link add name {self.device} type veth peer {far_end}",
            f"link set {self.device} mtu {mtu} {offload} up",
            f"route add {self.address} dev {self.device} src {HUB}",
        ]
        inside = [
            "link set lo up",
            f"addr add {self.address}/32 dev eth0",
            f"link set eth0 mtu {mtu} {offload} up",
            f"route add default via {HUB} dev eth0 onlink",
            f"neigh add {HUB} lladdr 02:00:00:00:00:01 dev eth0 nud permanent",
        ]
        batch("ip", outside + self.cable(False))
        batch("ip", inside, self.enter)
        if mbit:
            shape = f"root tbf rate {mbit}mbit burst 128k latency 50ms"
            batch("tc", [f"qdisc add dev {self.device} {shape}"])
            batch("tc", [f"qdisc add dev eth0 {shape}"], self.enter)

    def cable(self, is_in: bool) -> list[str]:
        """With the wrong hardware addresses, packets are lost without a word."""
        start = "02:00:00:00:00" if is_in else "02:00:00:00:ff"
        return [
            f"link set {self.device} address {start}:01",
            f"neigh replace {self.address} lladdr {start}:02 dev {self.device} nud permanent",
        ]

    def rows(self, table: str, name: str) -> list[list[str]]:
        lines = Path(f"/proc/{self.holder.pid}/net/{table}").read_text().splitlines()
        return [line.split(":")[1].split() for line in lines if line.split(":")[0].strip() == name]

    def connections_accepted(self) -> int:
        names, values = self.rows("snmp", "Tcp")
        return int(values[names.index("PassiveOpens")])

    def bytes_sent(self) -> int:
        return int(self.rows("dev", "eth0")[0][8])

    def bytes_received(self) -> int:
        return int(self.rows("dev", "eth0")[0][0])


class Hall:
    """A cluster whose nodes are running, with every cable still out."""

    def __init__(
        self,
        tarn: Path,
        folder: Path,
        machines: list[Machine],
        each: int,
        racks: int,
        memory: str,
        repair_after: int = 600,
        threads: int = 1,
    ) -> None:
        self.tarn, self.folder, self.machines = tarn, folder, machines
        hosts = [f"{one.address}@r{k * racks // len(machines)}" for k, one in enumerate(machines)]
        sizes = ["--threads", str(threads), "--memory", memory, "--nodes-per-host", str(each)]
        subprocess.check_output([tarn, "init", "--dir", folder / "setup", *sizes, *hosts])
        file = folder / "setup/cluster.toml"
        file.write_text(re.sub(r"(?<=repair_after_s = )\d+", str(repair_after), file.read_text()))
        os.environ["TARN_CLUSTER"] = str(file)
        for k, machine in enumerate(machines):
            script = "".join(self.node_command(k * each + node) for node in range(each)) + "wait"
            alone = ["nice", "unshare", "-pf", "--mount-proc"]
            subprocess.Popen([*machine.enter, *alone, "sh", "-c", script], cwd=folder)
        while len(list(folder.glob("node-*.log"))) < each * len(machines):
            time.sleep(0.1)

    def node_command(self, node: int) -> str:
        options = f'--cluster "$TARN_CLUSTER" --id {node} --dir node-{node} --one-user'
        return f"{shlex.quote(str(self.tarn))} node {options} >node-{node}.log 2>&1 &\n"

    def plug(self, machines: Iterable[Machine], is_in: bool = True) -> None:
        batch("ip", [line for machine in machines for line in machine.cable(is_in)])

    def status(self) -> dict[str, Any]:
        told = subprocess.run([self.tarn, "status", "--json"], capture_output=True).stdout
        return dict(json.loads(told or '{"serving": false, "nodes": []}'))

    def logs(self) -> str:
        return "".join(log.read_text(errors="replace") for log in self.folder.glob("node-*.log"))

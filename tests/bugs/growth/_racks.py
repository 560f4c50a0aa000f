"""Machines in racks, each with one node and a loopback address of its own."""

import atexit
import http.client
import json
import random
import subprocess
import time

import rig


class Machines(rig.Cluster):
    def __init__(self, racks: str, *flags: object, repair_after: int = 600) -> None:
        self.dir, self.nodes, self.flags = rig.SCRATCH / "setup", {}, flags
        (
            self.network,
            self.port,
        ) = f"127.{random.randrange(1, 255)}.{random.randrange(255)}", random.randrange(
            20000, 30000
        )
        self.env = {
            "TARN_CLUSTER": str(self.dir / "cluster.toml"),
            "PYTHONPATH": f"{rig.BIN}/../lib/python:{rig.BIN}/../python",
        }
        atexit.register(self.down)
        rig.must(
            rig.TARN,
            "init",
            "--dir",
            self.dir,
            "--port",
            self.port,
            "--threads",
            1,
            "--memory",
            "256M",
            *(f"{self.network}.{k + 1}@{rack}" for k, rack in enumerate(racks)),
        )
        toml = self.dir / "cluster.toml"
        toml.write_text(
            f"repair_after_s = {repair_after}\n"
            + "".join(l for l in toml.open() if not l.startswith("repair_after_s"))
        )
        for k in range(len(racks)):
            self.start_node(k)
        self.settle(0)

    def start_node(self, k: int) -> None:
        words = [
            rig.TARN,
            "node",
            "--cluster",
            self.env["TARN_CLUSTER"],
            "--id",
            k,
            "--dir",
            f"node-{k}",
            "--one-user",
            "--metrics",
            f"{self.network}.{k + 1}:{self.port + 1}",
            *self.flags,
        ]
        self.nodes[k] = subprocess.Popen(
            [str(word) for word in words],
            stdout=subprocess.DEVNULL,
            stderr=open(f"node-{k}.log", "a"),
            start_new_session=True,  # Or its workers would give way to every other test.
        )

    def metrics(self, k: int) -> str:
        connection = http.client.HTTPConnection(f"{self.network}.{k + 1}", self.port + 1)
        connection.request("GET", "/metrics")
        return connection.getresponse().read().decode()

    def kill_node(self, k: int) -> None:
        self.nodes[k].kill()
        self.nodes.pop(k).wait()

    def add(self, rack: str) -> None:
        k = len(self.status()["nodes"])
        rig.must(
            rig.TARN,
            "add",
            "--host",
            f"{self.network}.{k + 1}",
            "--port",
            self.port,
            "--rack",
            rack,
            env=self.env,
        )
        self.start_node(k)

    def user(self, name: str) -> dict[str, str]:
        rig.must(rig.TARN, "user", "key", name, "--to", name, env=self.env)
        return {"TARN_CLUSTER": str(rig.SCRATCH / name / "cluster.toml")}

    def down(self) -> None:
        for k in list(self.nodes):
            self.kill_node(k)

    def status(self) -> dict:
        return json.loads(
            self.tarn("status", "--json").stdout or '{"serving": false, "nodes": [], "groups": []}'
        )

    def settle(self, quiet: float = 12) -> dict:
        """Waits until the running nodes are up and hold all the replicas, and none has moved for `quiet` seconds."""
        end, since, before = time.monotonic() + 200, time.monotonic(), None
        while time.monotonic() < end:
            status = self.status()
            places = [sorted(r["node"] for r in group["replicas"]) for group in status["groups"]]
            is_calm = (
                status["serving"]
                and not status["groups_moving"]
                and all(k in self.nodes for place in places for k in place)
                and all(
                    node["state"] == "up" for node in status["nodes"] if node["id"] in self.nodes
                )
            )
            if not is_calm or places != before:
                since, before = time.monotonic(), places
            elif time.monotonic() - since >= quiet:
                return status
            time.sleep(0.3)
        rig.undecided("the cluster did not come to rest")


def crowded(status: dict) -> list[str]:
    """For each group that has most of its replicas in one rack, that rack."""
    rack = {node["id"]: node["rack"] for node in status["nodes"]}
    places = [sorted(rack[r["node"]] for r in group["replicas"]) for group in status["groups"]]
    return [
        place[len(place) // 2]
        for place in places
        if 2 * place.count(place[len(place) // 2]) > len(place)
    ]


def judge_by_losing_a_rack(cluster: Machines) -> None:
    status = cluster.settle()
    racks, told = crowded(status), next(
        line for line in cluster.tarn("status").stdout.splitlines() if "groups" in line
    )
    if cluster.python("import tarn; tarn.create('a', (2000, 2000))[...] = 1").returncode:
        rig.undecided("could not write the array")
    lost = max("abc", key=racks.count)
    for node in status["nodes"]:
        if node["rack"] == lost:
            cluster.kill_node(node["id"])
    read = cluster.python("import tarn; print(tarn.open('a')[...].sum())", limit=200)
    rig.verdict(
        not racks and read.stdout.strip() == "4000000.0",
        f"{len(racks)} of {len(status['groups'])} groups have most replicas in one rack, and status says {told!r}. "
        f"Without rack {lost}: {(read.stdout + read.stderr).strip()[-110:]}",
    )

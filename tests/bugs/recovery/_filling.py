"""A cluster of three nodes with disks of 64, 32 and 16 MiB, which programs have filled."""

import subprocess

from _nodes import free_ports, is_healthy, prepare, until
from rig import TARN, Cluster, must, undecided

PORTS = free_ports()
FILL = """
def fill(name, rows, width):
    array, random = tarn.open(name), np.random.default_rng(1)
    for row in random.permutation(rows):
        try:
            array[row] = np.frombuffer(random.bytes(8 * width), "int64")
        except tarn.Error:
            return
tarn.create("large", (96, 65536), "int64", block=(1, 65536))
tarn.create("small", (512, 256), "int64", block=(1, 256), distribution="block")
fill("large", 96, 65536)
"""


def run_node(cluster: Cluster, node: int, disk: str) -> subprocess.Popen[str]:
    folder = cluster.dir / f"node-{node}"
    return cluster.start(
        TARN, "node", "--id", node, "--dir", folder, "--disk", disk, "--log", f"{folder}.log"
    )


def filled(
    small_writes: bool, repair_after: int = 600
) -> tuple[Cluster, list[subprocess.Popen[str]]]:
    cluster = Cluster(3)
    cluster.down()
    file = cluster.dir / "cluster.toml"
    file.write_text(
        file.read_text().replace("repair_after_s = 600", f"repair_after_s = {repair_after}")
    )
    nodes = [run_node(cluster, node, disk) for node, disk in enumerate(("64M", "32M", "16M"))]
    if not until(lambda: is_healthy(cluster), 30):
        undecided("the cluster did not start")
    prepare(cluster, FILL + ("fill('small', 512, 256)" if small_writes else ""))
    return cluster, nodes


def add_nodes(cluster: Cluster, *nodes: int) -> None:
    for node in nodes:
        must(TARN, "add", "--host", "127.0.0.1", "--port", next(PORTS), env=cluster.env)
        run_node(cluster, node, "64M")

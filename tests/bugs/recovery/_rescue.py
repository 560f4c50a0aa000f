"""The steps of "If a lost disk comes back", for an array that was removed after a loss that spared the catalog."""

import atexit
import re
import shutil

from _nodes import accept_arrays, client, free_ports, kill, prepare, replicas, settle, until
from rig import SCRATCH, TARN, Cluster, must, run, undecided

ROWS = "values(3, {}).reshape(48, -1)"


def rescued(*how_removed: str) -> str:
    """Whether the array is as the returned disk had it."""
    cluster = Cluster(6)
    prepare(
        cluster, f"tarn.create('a', (48, 8192), 'int64', block=(1, 8192))[...] = {ROWS.format(1)}"
    )
    settle(cluster)
    back, lost, behind = others = sorted(set(range(6)) - replicas(cluster)["catalog"])
    kill(cluster, behind)
    prepare(cluster, f"tarn.open('a')[...] = {ROWS.format(2)}")
    kill(cluster, back, lost)
    shutil.move(cluster.dir / f"node-{back}", "unmounted")
    shutil.rmtree(cluster.dir / f"node-{lost}")
    cluster.tarn("up", "--dir", cluster.dir, "--only", *others)
    must(TARN, "recover", "--yes", "--accept-loss", env=cluster.env)
    accept_arrays(cluster)
    must(TARN, "rm", *how_removed, "a", env=cluster.env)
    settle(cluster)
    kill(cluster, back)
    shutil.rmtree(cluster.dir / f"node-{back}")
    shutil.move("unmounted", cluster.dir / f"node-{back}")
    cluster.tarn("up", "--dir", cluster.dir, "--only", back)
    if not until(lambda: f"left only on node {back}" in cluster.tarn("status").stdout, 60):
        undecided("the returned disk was not named")

    cluster.down()
    copy = SCRATCH / "copy"
    must("cp", "-a", cluster.dir, copy)
    for node in lost, behind:
        shutil.rmtree(copy / f"node-{node}")
    file, ports = copy / "cluster.toml", free_ports()
    file.write_text(re.sub(r"port = \d+", lambda _: f"port = {next(ports)}", file.read_text()))
    must(TARN, "restore", "--adopt", "--dir", copy)
    atexit.register(run, TARN, "down", "--dir", copy)
    run(TARN, "up", "--dir", copy, "--only", *range(6))
    there = cluster.env | {"TARN_CLUSTER": str(file)}
    for command in ("recover", "--yes", "--accept-loss"), ("undelete", "a"), ("accept", "--all"):
        print(run(TARN, *command, env=there))
    same = f"(tarn.open('a')[...] == {ROWS.format(2)}).all(1).sum()"
    return client(cluster, f"print({same}, 'of 48 rows')", env=there)

"""Starts clusters from what earlier releases stored."""

import re
import shutil
import tarfile
from pathlib import Path

from rig import TARN, Cluster, must

RELEASE = Path(__file__).parents[1] / "store/release"


def adopted(commit: str) -> Cluster:
    """Its folder also holds that release's backup, in `backups`."""
    cluster = Cluster()
    cluster.down()
    for node in cluster.dir.glob("node-?"):
        shutil.rmtree(node)
    with tarfile.open(RELEASE / f"{commit}.tar.xz") as archive:
        archive.extractall(cluster.dir)
    for node in cluster.dir.glob("*/node-?"):
        node.rename(cluster.dir / node.name)
    file = cluster.dir / "cluster.toml"
    (member,) = cluster.dir.glob("node-0/store/*.member")
    identity = re.findall(r"of-cluster-(\w+)", member.name)[0]
    file.write_text(re.sub(r'id = ".*"', f'id = "{identity}"', file.read_text()))
    must(TARN, "restore", "--adopt", env=cluster.env)
    cluster.up()
    return cluster

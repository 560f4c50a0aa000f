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
    file = cluster.dir / "cluster.toml"
    file.write_text(re.sub(r'id = ".*"', f'id = "{1:016}"', file.read_text()))
    must(TARN, "restore", "--adopt", env=cluster.env)
    cluster.up()
    return cluster

"""A disk that has no room for another file can be pruned, and then takes a backup again."""

import atexit
import os

import _mounts  # noqa: F401
from rig import SCRATCH, Cluster, must, run, undecided, verdict

cluster = Cluster(3)
must(
    "/usr/bin/python3",
    "-c",
    "import tarn\ntarn.create('a', (64, 4096), block=(1, 4096))",
    env=cluster.env,
)


def fill_and_prune(name: str, spare_inodes: int) -> tuple[bool, str]:
    disk = SCRATCH / name
    disk.mkdir()
    must("mount", "-t", "tmpfs", "-o", "size=64m,nr_inodes=1000", "none", disk)
    atexit.register(run, "umount", "-l", disk)
    for night in range(4):
        if night == 3:
            facts = os.statvfs(disk)
            must(
                "mount",
                "-o",
                f"remount,nr_inodes={facts.f_files - facts.f_ffree + spare_inodes}",
                disk,
            )
        must(
            "/usr/bin/python3",
            "-c",
            f"import tarn\ntarn.open('a')[...] = {night + 1}",
            env=cluster.env,
        )
        print(cluster.tarn("backup", disk / "b").stderr, end="")
    pruned = cluster.tarn("backup", disk / "b", "--prune", 1)
    return (
        pruned.returncode == 0 and cluster.tarn("backup", disk / "b").returncode == 0,
        pruned.stdout + pruned.stderr,
    )


if not (control := fill_and_prune("roomy", 500))[0]:
    undecided(f"the control gave {control}")
right, said = fill_and_prune("full", 10)
verdict(right, f"the prune said: {said.replace(str(SCRATCH), '')}")

"""Once the backups' disk is too full for a new folder, `--prune` can't free it, and no backup can ever be taken again.

Promise: docs/operate/backups.md, `--prune COUNT` "deletes all but the newest COUNT backups, unless one of those lacks a
file", and "delete backups only with `--prune`".
What happens: a nightly backup fills the disk, fails, and leaves its files. Every prune then fails with "cannot make the
folder manifests/N: No space left on device". Here a tmpfs in a private namespace runs out of inodes, as under a quota of
files. By reasoning, ext4 without free blocks does the same.
Expected: the prune frees the old backups, and the next backup succeeds.
How often: always (3 of 3).
Cause (read): Folder::give_up and Folder::prune, in backup/folder.cpp, delete nothing until settle() has made a folder.
"""

# Open bug: expected to fail.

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

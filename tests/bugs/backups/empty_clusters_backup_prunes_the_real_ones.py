"""The nightly commands of a new, empty cluster neither hide nor prune the lost cluster's backups."""

import shutil

from rig import Cluster, must, undecided, verdict


def night(cluster: Cluster) -> list[int]:
    return [cluster.tarn("backup", "backups", *flags).returncode for flags in ((), ("--prune", 1))]


def restores(cluster: Cluster) -> bool:
    return any(
        cluster.tarn("restore", "backups", "rain", "--backup", n).returncode == 0 for n in (3, 2, 1)
    )


old = Cluster(3)
must("/usr/bin/python3", "-c", "import tarn\ntarn.create('rain', (96, 64))[...] = 5", env=old.env)
night(old)
night(old)
old.down()
shutil.rmtree(old.dir)
if not restores(Cluster(3)):
    undecided("the control could not restore the array")
new = Cluster(3)
codes = night(new)
if restores(new):
    verdict(True, f"the array came back. The night's commands exited with {codes}")
verdict(
    False,
    f"the night's commands exited with {codes}, and no backup has the array. {new.tarn('restore', 'backups').stdout}",
)

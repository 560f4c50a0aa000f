"""The nightly backup of a new, still empty cluster hides the lost cluster's backups, and its prune deletes them.

Promise: docs/operate/backups.md, a backup protects "against the loss of the whole cluster", and the folder "must be empty
or missing before the first backup". A folder with other files is refused, but one with another cluster's backups is not.
What happens: the cluster is lost, and a new one is set up in its place. Before anybody restores it, the nightly
`tarn backup DIR` and `--prune 1` run as always. Both exit with 0 and give no warning. The only copy of the data is deleted,
and `tarn restore DIR` then succeeds with "Restored 0 arrays". With `--prune N` it takes N nights. It is the same when a
second cluster, such as a stray ./tarn-data, is pointed at the folder. `--list` doesn't show whose a backup is.
Expected: the lost cluster's array can still be restored, as when the backup or the prune is refused.
How often: always (3 of 3).
Cause (read): take_backup (cli/backup/taking.cpp) and prune_backups (upkeep.cpp) never look at Manifest::cluster.
"""

# Open bug: expected to fail.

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

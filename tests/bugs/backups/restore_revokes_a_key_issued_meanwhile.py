"""A restore leaves alone the key, quota and class that a user gets while it runs."""

import os

from _gate import GatedCluster, holding, start_until_held
from _nodes import prepare
from rig import SCRATCH, TARN, Cluster, must, undecided, verdict

old = Cluster()
must(TARN, "user", "key", "ann", "--to", "old-ann", env=old.env)
must(TARN, "user", "class", "ann", "reserved", env=old.env)
prepare(old, "save('ann/a', 100)", env={"TARN_CLUSTER": f"{SCRATCH}/old-ann/cluster.toml"})
must(TARN, "backup", "backups", env=old.env)
old.down()
new = GatedCluster()


def admit() -> None:
    for words in (
        ["key", "ann", "--to", "ann"],
        ["quota", "ann", "1G"],
        ["class", "ann", "background"],
    ):
        must(TARN, "user", *words, env=new.env)


if os.environ.get("CONTROL"):
    admit()
# The pause stands in for a restore that takes hours.
with holding("open */data/000001/[0-9]/*"):
    restore = start_until_held(new, "restore", "backups", "ann/")
    if not os.environ.get("CONTROL"):
        admit()
if restore.wait():
    undecided(restore.stderr.read())
used = new.tarn("ls", env={"TARN_CLUSTER": f"{SCRATCH}/ann/cluster.toml"})
listed = new.tarn("user", "list").stdout.splitlines()[-1]
verdict(
    used.returncode == 0 and "background" in listed, f"`tarn user list`: {listed}. {used.stderr}"
)

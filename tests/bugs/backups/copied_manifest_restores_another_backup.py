"""A manifest that is copied over another's never gives its values under the other's number."""

import shutil

from _nodes import client, prepare
from rig import SCRATCH, TARN, Cluster, must, verdict

cluster, folder = Cluster(), SCRATCH / "backups"
prepare(cluster, "tarn.create('a', 8, 'int64')")
for number in 1, 2:
    prepare(cluster, f"tarn.open('a')[...] = {number}")
    must(TARN, "backup", folder, env=cluster.env)
shutil.copy(folder / "manifests/000001", folder / "manifests/000002")


def restored(name: str) -> str:
    done = cluster.tarn("restore", folder, "a", "--backup", 2, "--as", name)
    return done.stderr if done.returncode else client(cluster, f"print(tarn.open('{name}')[0])")


with_twin, verified = restored("b"), cluster.tarn("backup", folder, "--verify")
(folder / "data/000002/manifest").unlink(missing_ok=True)
alone = restored("c")
verdict(
    with_twin == "2" and "of another backup" in verified.stderr and "of another backup" in alone,
    f"backup 2 gives {with_twin}, and without its twin {alone}. {verified.stdout}",
)

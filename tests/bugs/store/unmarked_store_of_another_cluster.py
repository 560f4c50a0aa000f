"""Another cluster's `store` folder does no harm, also if no store has its mark, and the other nodes serve without it."""

import shutil
from pathlib import Path

from _nodes import client, prepare, settle, start, status, vouch
from rig import Cluster, must, verdict


def stop_and_unmark(cluster):
    cluster.down()
    for mark in cluster.dir.glob("node-*/store/founding.*"):
        mark.unlink()


other = Cluster(3)
for _ in range(3):  # Each start begins a term.
    other.down()
    other.up()
prepare(other, "save('theirs', 2, seed=2)\nfor i in range(20): tarn.create(f'more-{i}', (1,))")
stop_and_unmark(other)

cluster = Cluster(3)
prepare(cluster, "save('ours', 2)")
settle(cluster)
stop_and_unmark(cluster)
shutil.rmtree(cluster.dir / "node-0/store")
shutil.copytree(other.dir / "node-0/store", cluster.dir / "node-0/store")
cluster.tarn("up", "--dir", cluster.dir, limit=10)
vouch(cluster)
found = client(cluster, "print(tarn.names()[-1], check('ours', 2))", limit=10)
if found != "ours whole":
    verdict(False, f"the last array, and the state of ours: {found}")

# A release's store has no label in its log either, so only its peers can tell.
cluster.down()
store = cluster.dir / "node-0/store"
shutil.rmtree(store)
archive = Path(__file__).resolve().parents[2] / "store/release/nodes.tar.xz"
must("tar", "-xf", archive, "-C", cluster.dir, "--wildcards", "*node-0/store")
logs = {file: file.read_bytes() for file in store.glob("log.*")}
start(cluster, 0, 1, 2)
vouch(cluster)
found = client(cluster, "print(tarn.names(), check('ours', 2))")
said = status(cluster)["nodes"][0].get("problem", "")
is_untouched = all(file.read_bytes() == old for file, old in logs.items())
verdict(
    found == "['ours'] whole"
    and "another history" in said
    and logs
    and is_untouched
    and not list(store.glob("founding.*")),
    f"beside a release's store: {found}; its node says {said!r}; untouched: {is_untouched}",
)

"""A backup that meets a lost block names its array and a cure, and succeeds after that."""

from _nodes import accept_arrays, applied, kill, lose_disk, prepare, settle, status, until
from rig import SCRATCH, TARN, Cluster, undecided, verdict


def are_logs_level() -> bool:
    groups = applied(cluster).values()
    return bool(groups) and all(len(of) == 3 and len(set(of.values())) == 1 for of in groups)


cluster = Cluster(3)
settle(cluster)
kill(cluster, 2)
prepare(cluster, "save('damaged', 24)")
node = ("--id", 2, "--dir", cluster.dir / "node-2", "--log", SCRATCH / "small.log")
small = cluster.start(TARN, "node", *node, "--disk", "2M")
if not until(lambda: are_logs_level() and status(cluster)["nodes"][2].get("blobs_missing"), 30):
    undecided("node 2 did not get the log alone")
lose_disk(cluster, 0, 1)
small.terminate()
small.wait()
cluster.tarn("up", "--dir", cluster.dir, "--only", 0, 1, 2)
if "blocks are lost" not in cluster.tarn("recover", "--yes", "--accept-loss").stdout:
    undecided("no block was lost")
accept_arrays(cluster)
refused = cluster.tarn("backup", SCRATCH / "backups")
prepare(cluster, "tarn.open('damaged')[...] = values(24, 3)")
done = cluster.tarn("backup", SCRATCH / "backups")
verdict(
    '"damaged"' in refused.stderr and "Overwrite" in refused.stderr and done.returncode == 0,
    f"{refused.stderr} Once it was overwritten: {done.stdout} {done.stderr}",
)

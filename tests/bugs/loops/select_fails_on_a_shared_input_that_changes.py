"""A quick select over an array that its user may only read ends well while the owner writes it."""

import os

from _busy_input import build, start_correcting
from rig import SCRATCH, Cluster, undecided, verdict

os.environ.pop("TARN_POLICY", None)  # As users have it.

built, cluster = build(), Cluster(3, "--threads", 2, "--memory", "256M")
cluster.run(built, "make", 100, 2500)
cluster.tarn("user", "key", "bob", "--to", SCRATCH / "bob")
cluster.tarn("share", "obs", "bob")
bob = {"TARN_CLUSTER": str(SCRATCH / "bob" / "cluster.toml")}
if "done" not in cluster.run(built, "select", 2, env=bob).stdout:
    undecided("select failed with no writer")
rival = start_correcting(cluster, built, 50_000)
if "done" not in cluster.run(built, "forall", 10, env=bob).stdout:
    undecided("a plain forall failed beside the writer")
done = cluster.run(built, "select", 10, env=bob)
verdict("done" in done.stdout, f"ten selections beside the writer: {done.stdout or done.stderr}")

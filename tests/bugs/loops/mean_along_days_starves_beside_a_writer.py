"""A reduction along a growing axis, which copies its input, ends while another program keeps writing it."""

import os
import time

from _busy_input import build, start_correcting
from rig import Cluster, undecided, verdict

os.environ.pop("TARN_POLICY", None)  # As users have it.

built, cluster = build(), Cluster(3, "--threads", 2, "--memory", "64M")
cluster.run(built, "make", 800, 10000)
began = time.time()
if "done" not in cluster.run(built, "mean", 1).stdout:
    undecided("the mean failed with no writer")
alone = time.time() - began
rival = start_correcting(cluster, built, 100_000)
if "done" not in cluster.run(built, "forall", 3, limit=45).stdout:
    undecided("a plain forall did not end beside the writer")
done = cluster.run(built, "mean", 3, limit=45 + 10 * alone)
verdict(
    "done" in done.stdout,
    f"a mean took {alone:.1f} s alone. Three beside the writer: {done.stdout or done.stderr}",
)

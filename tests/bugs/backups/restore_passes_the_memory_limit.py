"""Nodes stay within `--memory` during a backup and a restore."""

import re
from pathlib import Path

from rig import TARN, Cluster, must, undecided, verdict

MAKE = """
import numpy, tarn
a = tarn.create('a', (600, 65536), 'int64', block=(1, 65536))
for k in range(0, 600, 30):
    a[k:k + 30] = numpy.random.default_rng(k).integers(-2**63, 2**63 - 1, (30, 65536))
"""


def peak_mib(cluster: Cluster) -> int:
    texts = [Path(f"/proc/{cluster.pid(node)}/status").read_text() for node in range(3)]
    return max(int(re.findall(r"VmHWM:\s+(\d+)", text)[0]) for text in texts) >> 10


old, new = Cluster(3, "--memory", "64M"), Cluster(3, "--memory", "64M")
must("/usr/bin/python3", "-c", MAKE, env=old.env)
if (writing := peak_mib(old)) > 64:
    undecided(f"the writes alone took {writing} MiB")
must(TARN, "backup", "backups", env=old.env)
must(TARN, "restore", "backups", env=new.env)
saving, loading = peak_mib(old), peak_mib(new)
verdict(
    max(saving, loading) <= 64,
    f"of 64 MiB, a node took {writing} to write, {saving} to back up and {loading} to restore",
)

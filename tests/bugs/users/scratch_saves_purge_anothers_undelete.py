"""A user who fills the disks by replacing an array loses their own deleted arrays, and not another's."""

import time

from _lab import User, said
from rig import SCRATCH, TARN, Cluster, must, undecided, verdict

cluster = Cluster(3, "--threads", 1, "--memory", "256M", "--disk", "160M")
for name in "ann", "bob":
    must(TARN, "user", "key", name, "--to", SCRATCH / name, env=cluster.env)
must(TARN, "user", "quota", "bob", "20M", env=cluster.env)
ann, bob = User(SCRATCH / "ann"), User(SCRATCH / "bob")
ann.must("/usr/bin/python3", "-c", "import tarn\ntarn.create('ann/thesis', (100, 100))[...] = 5")
SAVES = """
import numpy as np, tarn, xarray as xr
for k in range({}):
    tarn.save(xr.DataArray(np.random.default_rng(k).random((1024, 1024))), 'bob/latest', mode='w')
"""


def undelete_after(saves):
    ann.must(TARN, "rm", "ann/thesis")
    bob.must("/usr/bin/python3", "-c", SAVES.format(saves))
    time.sleep(3)
    return ann.tarn("undelete", "ann/thesis")


if (done := undelete_after(3)).returncode:
    undecided(f"the control failed: {said(done)}")
start = time.monotonic()
done = undelete_after(24)
kept = bob.must(TARN, "ls", "--deleted").count("bob/latest")
verdict(
    done.returncode == 0,
    f"after {time.monotonic() - start:.0f} s, with {kept} of Bob's still kept: {said(done)}",
)

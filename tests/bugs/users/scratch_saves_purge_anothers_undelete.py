"""A user who stays within a small quota destroys every other user's deleted arrays, just by saving a result again.

Promise: docs/program/copies.md, "An array that is removed or replaced is kept for seven days". The same page excuses
it ("The oldest deleted arrays are discarded early when a node's room for blocks is seven eighths full"), and
docs/operate/users.md offers quotas to keep each user to a share.
What happens: Ann removes an array of 80 kB by mistake. Bob, whose quota is an eighth of the disk, replaces his own
array of 8 MiB again and again. His replaced arrays count toward no quota and fill the disk, and the first array
to be discarded is Ann's, seconds after she removed it, though it frees next to nothing and Bob's stay.
Expected: Bob's deleted arrays go first, as they do at the limit of 4,096, and Ann gets hers back.
How often: always.
Cause (read): older_half_of in src/store/catalog/purger.cpp goes by age alone, unlike Directory::bound_deleted.
"""

# Open bug: expected to fail.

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

"""The operator can forget the job of a user who has left."""

from _shared_cluster import Shared
from rig import TARN, must, undecided, verdict

cluster = Shared(3)
bob = cluster.env | cluster.user("bob")
JOBS = """
import numpy, tarn, xarray
for job in 'first', 'second':
    tarn.step(lambda: tarn.save(xarray.DataArray(numpy.ones(4)), job + '-result'), name=job + '/1')
"""
must("/usr/bin/python3", "-c", JOBS, env=bob)
must(TARN, "job", "forget", "first", env=bob)
must(TARN, "user", "revoke", "bob", env=cluster.env)
listed = must(TARN, "job", "list", env=cluster.env)
if "first" in listed or "second" not in listed:
    undecided(f"the control failed: {listed}")
done = cluster.tarn("job", "forget", "second")
if done.returncode:
    cluster.tarn("job", "forget", "second", "--user", "bob")
verdict("second" not in must(TARN, "job", "list", env=cluster.env), done.stdout + done.stderr)

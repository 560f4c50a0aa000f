"""The owner of large coordinates can't change them under another user's copy and tag."""

from rig import SCRATCH, TARN, Cluster, must, undecided, verdict

cluster = Cluster(3)
for user in "ann", "bob":
    must(TARN, "user", "key", user, "--to", SCRATCH / user, env=cluster.env)
ANN, BOB = ({"TARN_CLUSTER": str(SCRATCH / user / "cluster.toml")} for user in ("ann", "bob"))
START = "import numpy as np, tarn\ntimes = np.random.default_rng(0).random(20000).cumsum()\n"
COMPARE = (
    START
    + "print(*[(tarn.open(name).coords['t'] != times).sum() for name in ('mine', 'mine@paper')])"
)

save = "import xarray as xr\ntarn.save(xr.DataArray(np.ones(20000), dims='t', coords={'t': times}), 'series')"
must("/usr/bin/python3", "-c", START + save, env=cluster.env | ANN)
must(TARN, "share", "series", "bob", env=ANN)
must(TARN, "cp", "series", "mine", env=BOB)
must(TARN, "tag", "mine", "paper", env=BOB)
if (before := cluster.python(COMPARE, env=BOB)).stdout.split() != ["0", "0"]:
    undecided(f"the control failed: {before.stdout} {before.stderr[-200:]}")

listed = cluster.tarn("ls", ".coordinates/", env=ANN).stdout.split()
for name in (word for word in listed if word.startswith(".coordinates/")):
    print(
        cluster.python(
            f"import tarn\na = tarn.open('{name}')\na[5000] = a[5000] ^ 1", env=ANN
        ).stderr
    )
after = cluster.python(COMPARE, env=BOB)
if after.returncode:
    verdict(False, f"Bob can't read his tag's times any more: {after.stderr.splitlines()[-1]}")
copy, tag = after.stdout.split()
verdict(
    copy == tag == "0",
    f"after Ann's write, {copy} times of Bob's copy and {tag} of his tag have changed",
)

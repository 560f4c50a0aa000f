"""`a[mask]` reads any number of points on a full cluster, and for a user at their quota."""

from rig import SCRATCH, TARN, Cluster, must, undecided, verdict

cluster = Cluster(3, "--threads", 1, "--memory", "256M", "--disk", "8M")
must(
    "/usr/bin/python3",
    "-c",
    "import numpy as np, tarn\ntarn.create('a', (300, 300))[...] = np.random.rand(300, 300)",
    env=cluster.env,
)
must(TARN, "user", "key", "bob", "--to", SCRATCH / "bob", env=cluster.env)
must(TARN, "share", "a", "bob", env=cluster.env)
BOB = {"TARN_CLUSTER": str(SCRATCH / "bob" / "cluster.toml")}


def error(env: dict[str, str]) -> str:
    done = cluster.python(
        """
import numpy as np, tarn
a = tarn.open("a")
whole = a[...]
assert (a[range(256), range(256)] == whole.diagonal()[:256]).all()
print("control")
assert (a[whole > 0.9] == whole[whole > 0.9]).all()
""",
        env=env,
    )
    if not done.stdout:
        undecided(f"the control failed: {done.stderr[-200:]}")
    return done.stderr.splitlines()[-1][:130] if done.returncode else ""


if error(BOB):
    undecided("the control failed, with room to spare")
must(TARN, "user", "quota", "bob", "1M", env=cluster.env)
must("/usr/bin/python3", "-c", "import tarn\ntarn.create('bobs', 2**17)", env=cluster.env | BOB)
at_quota = error(BOB)
must(
    "/usr/bin/python3",
    "-c",
    """
import numpy as np, tarn
for size in 65536, 4096, 256:
    try:
        for k in range(100):
            tarn.create(f"filler/{size}/{k}", size, block=[size])[...] = np.random.rand(size)
    except tarn.Error:
        pass
""",
    env=cluster.env,
    limit=200,
)
when_full = error({})
verdict(
    not (at_quota or when_full),
    f"at the quota: {at_quota or 'read'}; on full disks: {when_full or 'read'}",
)

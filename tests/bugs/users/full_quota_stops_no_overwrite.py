"""A user whose quota is used up can overwrite their array again and again, from several programs at once, and write a larger one of another's."""

from rig import SCRATCH, TARN, Cluster, must, verdict

cluster = Cluster()
must(TARN, "user", "key", "bob", "--to", "bob", env=cluster.env)
must(TARN, "user", "quota", "bob", "8M", env=cluster.env)
bob = cluster.env | {"TARN_CLUSTER": str(SCRATCH / "bob/cluster.toml")}
PYTHON = "/usr/bin/python3", "-c"
WRITE = """
import numpy as np, tarn
a = tarn.open('{}')
for k in range({}): a[...] = np.random.default_rng().integers(1, 1 << 62, a.shape)
"""
must(*PYTHON, "import tarn; tarn.create('own', 1 << 20, 'int64')", env=bob)
programs = [cluster.start(*PYTHON, WRITE.format("own", 6), env=bob) for _ in range(8)]
errors = [program.communicate()[1][-200:] for program in programs]
must(*PYTHON, "import tarn; tarn.create('large', 8 << 20, 'int64')", env=cluster.env)
must(TARN, "share", "large", "bob", "--write", env=cluster.env)
errors.append(cluster.python(WRITE.format("large", 2), env=bob).stderr[-200:])
verdict(not any(errors), f"the programs' errors: {[error for error in errors if error]}")

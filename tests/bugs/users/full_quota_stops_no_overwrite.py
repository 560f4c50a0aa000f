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


def error_of(said: str, code: int) -> str:
    """Eight programs don't always fit in the nodes' memory, and those that wait say so."""
    lines = [line for line in said.splitlines() if not line.startswith("tarn: waiting for memory ")]
    return f"exit {code}: {lines[-3:]}" if code or lines else ""


must(*PYTHON, "import tarn; tarn.create('own', 1 << 20, 'int64')", env=bob)
programs = [cluster.start(*PYTHON, WRITE.format("own", 6), env=bob) for _ in range(8)]
errors = [error_of(program.communicate()[1], program.returncode) for program in programs]
must(*PYTHON, "import tarn; tarn.create('large', 8 << 20, 'int64')", env=cluster.env)
must(TARN, "share", "large", "bob", "--write", env=cluster.env)
done = cluster.python(WRITE.format("large", 2), env=bob)
errors.append(error_of(done.stderr, done.returncode))
verdict(not any(errors), f"the programs' errors: {[error for error in errors if error]}")

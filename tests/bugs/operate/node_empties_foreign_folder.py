"""A node deletes nothing in a folder that was never Tarn's."""

import random

from _lab import free_port
from rig import SCRATCH, TARN, must, run, verdict

hosts = [f"127.{random.randrange(1, 255)}.{random.randrange(1, 255)}.{k}" for k in (1, 2, 3)]
must(
    TARN,
    "init",
    "--dir",
    "setup",
    "--port",
    free_port(hosts),
    "--threads",
    1,
    "--memory",
    "256M",
    *hosts,
)
source = SCRATCH / "project/workers/regrid.py"
source.parent.mkdir(parents=True)
source.write_text("print('a year of work')\n")
run(
    TARN,
    "node",
    "--cluster",
    SCRATCH / "setup/cluster.toml",
    "--id",
    0,
    "--dir",
    ".",
    cwd=SCRATCH / "project",
    limit=3,
)
verdict(source.exists(), f"project/workers/regrid.py is {'kept' if source.exists() else 'gone'}")

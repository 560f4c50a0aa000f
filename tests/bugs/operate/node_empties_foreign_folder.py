"""`tarn node` on a folder that was never Tarn's deletes whatever is in its `workers` subfolder.

Promise: a node refuses a folder that holds another's data (docs/operate/commands.md); what it empties at each start is its own
"programs' executables and temporary files".
What happens: `tarn node --dir .` is run by mistake in a project that has a folder called `workers`. The node claims the project's folder,
and deletes the files in that one without a word.
Expected: the files stay. The node may refuse the folder.
How often: always.
Cause: src/node/node.cpp: open_folder claims any folder without another node's mark, and start_supervisor empties `workers`.
"""

# Open bug: expected to fail.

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

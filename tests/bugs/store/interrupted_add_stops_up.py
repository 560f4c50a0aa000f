"""After Ctrl-C in `tarn add --replace`, `tarn up` starts the new member, so that the change goes on.

The signal comes when the catalog has the member, and the command is about to list it in cluster.toml.
"""

import signal

from _nodes import status
from rig import SCRATCH, TARN, Cluster, must, run, undecided, verdict

(SCRATCH / "interrupt.c").write_text(
    """
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
int rename(const char* from, const char* to) {
  if (strstr(to, "cluster.toml")) {
    signal(SIGINT, SIG_DFL);  // A test in the background inherits that it is ignored.
    raise(SIGINT);
  }
  return renameat(AT_FDCWD, from, AT_FDCWD, to);
}
"""
)
must("cc", "-shared", "-fPIC", SCRATCH / "interrupt.c", "-o", SCRATCH / "interrupt.so")

cluster = Cluster(3)
file = cluster.dir / "cluster.toml"
founders = file.read_text()
add = cluster.start(TARN, "add", "--replace", 2, env={"LD_PRELOAD": str(SCRATCH / "interrupt.so")})
if add.wait() != -signal.SIGINT or file.read_text() != founders:
    undecided(f"the command was not interrupted, and exited {add.returncode}")
cluster.down()
up = run(TARN, "up", "--dir", cluster.dir)
states = {node["id"]: node["state"] for node in status(cluster)["nodes"]}
verdict(
    up.returncode == 0 and states.get(3) == "up", f"up exited {up.returncode}, {states} {up.stderr}"
)

"""`tarn restore --adopt`, and `tarn up` on a copy, can be repeated after they are killed at any rename."""

import itertools
import shutil

from _nodes import client, prepare
from rig import SCRATCH, Cluster, must, undecided, verdict

(SCRATCH / "die.c").write_text(
    """
#include <fcntl.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static int left;
__attribute__((constructor)) static void begin(void) {
  left = atoi(getenv("RENAMES"));
  unsetenv("LD_PRELOAD");
}
int renameat(int here, const char* from, int there, const char* to) {
  const int result = syscall(SYS_renameat2, here, from, there, to, 0);
  if (--left == 0) raise(SIGKILL);
  return result;
}
int rename(const char* from, const char* to) { return renameat(AT_FDCWD, from, AT_FDCWD, to); }
"""
)
must("cc", "-shared", "-fPIC", "die.c", "-o", "die.so")
cluster = Cluster(3)
prepare(cluster, "save('a', 1)")
cluster.down()
must("cp", "-a", cluster.dir, "backup")
for command in ("restore", "--adopt"), ("up",):
    for renames in itertools.count(1):
        cluster.down()
        shutil.rmtree(cluster.dir)
        must("cp", "-a", "backup", cluster.dir)
        dying = {"LD_PRELOAD": str(SCRATCH / "die.so"), "RENAMES": str(renames)}
        if cluster.tarn(*command, "--dir", cluster.dir, env=dying).returncode >= 0:
            break
        again = cluster.tarn(*command, "--dir", cluster.dir)
        if again.returncode or "Left out" in again.stdout:
            verdict(False, f"after rename {renames}: {again.stdout + again.stderr}")
        cluster.up()
        if (found := client(cluster, "print(check('a', 1))")) != "whole":
            verdict(False, f"after rename {renames} of `tarn {command[0]}`: {found}")
    if renames <= 6:
        undecided(f"`tarn {command[0]}` was killed only {renames - 1} times")
verdict(True, "each repeated adoption took every store")

"""A `tarn backup` that missed its last reply, and wakes after a later backup and a prune, harms neither."""

import os
import signal

from _nodes import kill, prepare, until
from rig import SCRATCH, TARN, Cluster, must, undecided, verdict

(SCRATCH / "slow.c").write_text(
    r"""
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
// A sync of a folder waits while the link $SLOW leads to a file. It is only there to aim the faults.
int fsync(int fd) {
  char pid[16];
  sprintf(pid, "%d", getpid());
  while (!access(getenv("SLOW"), F_OK)) symlink(pid, getenv("WAITER")), usleep(10000);
  return syscall(SYS_fsync, fd);
}
"""
)
must("gcc", "-shared", "-fPIC", "slow.c", "-o", "slow.so")
backups, slow, waiter = SCRATCH / "backups", SCRATCH / "slow", SCRATCH / "waiter"
os.environ.update(LD_PRELOAD=f"{SCRATCH}/slow.so", SLOW=str(slow), WAITER=str(waiter))
cluster = Cluster()
del os.environ["LD_PRELOAD"]
prepare(cluster, "save('a', 6)")
slow.symlink_to(backups / "manifests/000001")
first = cluster.start(TARN, "backup", backups)
if not until(waiter.is_symlink, 20):
    undecided("no node synced the manifest")
first.send_signal(signal.SIGSTOP)
if not os.environ.get("CONTROL"):
    kill(cluster, next(k for k in range(3) if str(cluster.pid(k)) == waiter.readlink().name))
slow.unlink()
cluster.up()
for words in [], ["--prune", 1], ["--verify"]:
    must(TARN, "backup", backups, *words, env=cluster.env)
first.send_signal(signal.SIGCONT)
said = "".join(first.communicate(timeout=60))
restore = cluster.tarn("restore", backups, "a", "--as", "b")
verdict(
    restore.returncode == 0,
    f"the first command ended with {said[-36:]!r}, and then: {restore.stdout} {restore.stderr}",
)

"""One node's broken mount neither condemns a whole backup, nor fails a backup or a restore."""

import os

from _nodes import kill, prepare, settle, start
from rig import SCRATCH, TARN, Cluster, must, verdict

(SCRATCH / "stale.c").write_text(
    r"""
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int openat(int folder, const char* path, int flags, ...) {
  va_list more;
  va_start(more, flags);
  int mode = va_arg(more, int);
  if (strstr(path, "data/0") && !access(getenv("STALE"), F_OK)) return errno = ESTALE, -1;
  return syscall(SYS_openat, folder, path, flags, mode);
}
"""
)
must("gcc", "-shared", "-fPIC", "stale.c", "-o", "stale.so")
stale, backups = SCRATCH / "stale", SCRATCH / "backups"
cluster = Cluster()
kill(cluster, 2)
start(cluster, 2, env={"LD_PRELOAD": f"{SCRATCH}/stale.so", "STALE": str(stale)})
prepare(cluster, "save('a', 12)")
settle(cluster)
must(TARN, "backup", backups, env=cluster.env)
if os.environ.get("CONTROL"):  # The whole node fails instead.
    kill(cluster, 2)
else:
    stale.touch()
verify = cluster.tarn("backup", backups, "--verify")
codes = [
    cluster.tarn(*words).returncode
    for words in (["backup", backups], ["restore", backups, "a", "--as", "b"])
]
stale.unlink(missing_ok=True)
must(TARN, "backup", backups, "--verify", env=cluster.env)
verdict(
    "damaged" not in verify.stdout and codes == [0, 0],
    f"of a whole backup, --verify said {verify.stdout} {verify.stderr[-90:]} A backup and a restore exited {codes}",
)

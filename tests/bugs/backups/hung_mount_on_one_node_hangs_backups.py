"""Backups and restores end though the backups' file system hangs on one node."""

import os
import time

from _nodes import kill, prepare, settle, start
from rig import SCRATCH, TARN, Cluster, must, verdict

(SCRATCH / "hang.c").write_text(
    r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
// As on a hard NFS mount, opening a file under backups/data waits while $HUNG exists.
int openat(int folder, const char* path, int flags, ...) {
  va_list more;
  va_start(more, flags);
  int mode = va_arg(more, int);
  while (strstr(path, "data/0") && !access(getenv("HUNG"), F_OK)) usleep(50000);
  return syscall(SYS_openat, folder, path, flags, mode);
}
"""
)
must("gcc", "-shared", "-fPIC", "hang.c", "-o", "hang.so")
hung, backups, seconds = SCRATCH / "hung", SCRATCH / "backups", int(os.environ.get("LIMIT", 60))
cluster = Cluster()
kill(cluster, 2)
start(cluster, 2, env={"LD_PRELOAD": f"{SCRATCH}/hang.so", "HUNG": str(hung)})
prepare(cluster, "save('a', 12)")
settle(cluster)
must(TARN, "backup", backups, env=cluster.env)
if os.environ.get("CONTROL"):  # The whole node hangs instead.
    cluster.signal(2, 19)
else:
    hung.touch()
commands = [
    cluster.start(TARN, "backup", backups, "--full"),
    cluster.start(TARN, "restore", backups, "a", "--as", "b"),
]
end = time.monotonic() + seconds
while time.monotonic() < end and any(command.poll() is None for command in commands):
    time.sleep(0.2)
codes = [command.poll() for command in commands]
next_one = cluster.tarn("backup", backups, limit=30)
hung.unlink(missing_ok=True)
said = [command.communicate(timeout=60)[0].splitlines()[-2:][0] for command in commands]
verdict(
    None not in codes,
    f"after up to {seconds} s the exit codes are {codes}: {said}. Another backup: {next_one.stderr}",
)

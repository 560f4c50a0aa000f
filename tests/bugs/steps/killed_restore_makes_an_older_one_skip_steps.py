"""A job skips no step if a restore was killed near its end, and an older backup was then restored."""

from rig import SCRATCH, TARN, Cluster, must, undecided, verdict

(SCRATCH / "kill.c").write_text(
    """
#define _GNU_SOURCE
#include <signal.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t sendmsg(int file, const struct msghdr* message, int flags) {
  for (size_t k = 0; k < message->msg_iovlen; ++k)  // It dies as it begins to name the arrays.
    if (memmem(message->msg_iov[k].iov_base, message->msg_iov[k].iov_len, "job/series", 10))
      kill(getpid(), SIGKILL);
  return syscall(SYS_sendmsg, file, message, flags);
}
"""
)
must("cc", "-shared", "-fPIC", "kill.c", "-o", "kill.so")
JOB = """
import tarn, xarray as xr
if not tarn.names('job/'): tarn.create('job/series', (0,), 'int64', dims=('time',), growing=True)
for day in range(%d):
    if tarn.step(lambda: tarn.save(xr.DataArray([day], dims='time'), 'job/today'), name=f'job/{day}'):
        tarn.open('job/series').append(tarn.open('job/today')[...])
        tarn.remove('job/today')
        tarn.accept_job('job')
print(tarn.open('job/series')[...].tolist())
"""
BACKUPS, RIGHT = SCRATCH / "backups", "[0, 1, 2, 3, 4]"
old = Cluster()
for days in 2, 4:
    if old.python(JOB % days).returncode or old.tarn("backup", BACKUPS).returncode:
        undecided("the set-up failed")
old.down()

new = Cluster()
if new.tarn("restore", BACKUPS, env={"LD_PRELOAD": f"{SCRATCH}/kill.so"}).returncode != -9:
    undecided("the restore was not killed")
must(TARN, "restore", BACKUPS, "--backup", 1, env=new.env)
done = new.python(JOB % 5)
verdict(
    done.stdout.strip() == RIGHT, f"the series has the nights {done.stdout} {done.stderr[-200:]}"
)

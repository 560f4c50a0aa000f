"""A body reads the file that it opens under --allow-read, though its node's calls to lend it are interrupted.

A pause does that only now and then, as in paused_node_spoils_an_open. Here every other call gives EINTR.
"""

from _lab import Lab
from _lending import READER, TREE
from rig import SCRATCH, must, verdict

(SCRATCH / "interrupted.c").write_text(
    """
#include <errno.h>
#include <linux/ioctl.h>
#include <linux/seccomp.h>
#include <sys/syscall.h>
#include <unistd.h>
int ioctl(int file, unsigned long request, void* argument) {
  static __thread int calls;
  if (_IOC_TYPE(request) == SECCOMP_IOC_MAGIC && calls++ % 2 == 0) return errno = EINTR, -1;
  return syscall(SYS_ioctl, file, request, argument);
}
"""
)
must("cc", "-shared", "-fPIC", "interrupted.c", "-o", "interrupted.so")
lab = Lab(3, "--allow-read", TREE, before=("env", f"LD_PRELOAD={SCRATCH}/interrupted.so"))
done = lab.user("bob").run(READER, TREE / "one", 100, limit=60)
verdict(done.stdout.strip() == "100", f"of 100 opens, these worked: {done.stdout} {done.stderr}")

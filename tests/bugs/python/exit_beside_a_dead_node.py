"""A Python program that is looking for other nodes as it ends exits with 0.

A preloaded library holds up the thread that reads cluster.toml again, and then the end of the process.
"""

from rig import SCRATCH, Cluster, must, undecided, verdict

(SCRATCH / "slow.c").write_text(
    r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <unistd.h>
int statx(int folder, const char* path, int flags, unsigned mask, struct statx* facts) {
  char thread[16] = {0};
  prctl(PR_GET_NAME, thread);
  if (strcmp(thread, "tarn-offload") == 0) close(creat("reading", 0600)), sleep(3);
  int (*real)(int, const char*, int, unsigned, struct statx*) = dlsym(RTLD_NEXT, "statx");
  return real(folder, path, flags, mask, facts);
}
__attribute__((destructor)) static void linger(void) { sleep(4); }
"""
)
must("cc", "-shared", "-fPIC", "slow.c", "-o", "slow.so")
cluster = Cluster(3)
done = cluster.python(
    f"""
import os, signal, threading, time, tarn
a = tarn.create('a', (8,), 'int64')
for pid in {[cluster.pid(node) for node in range(3)]}: os.kill(pid, signal.SIGKILL)
threading.Thread(target=lambda: a[0], daemon=True).start()
deadline = time.time() + 60
while not os.path.exists('reading') and time.time() < deadline: time.sleep(0.01)
""",
    env={"LD_PRELOAD": str(SCRATCH / "slow.so")},
    limit=150,
)
if not (SCRATCH / "reading").exists():
    undecided(f"the program did not read cluster.toml again: {done.stderr[-200:]}")
verdict(done.returncode == 0, f"it exited with {done.returncode}: {done.stderr[-200:]}")

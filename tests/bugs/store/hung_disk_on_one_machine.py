"""On a cluster that `tarn up` starts, a loop waits for a node whose disk hangs.

Cause: a cluster on one machine sets no node aside.
"""

# Open bug: expected to fail.

import time

from _nodes import kill, start, settle, prepare, status
from rig import SCRATCH, Cluster, must, program, verdict

(SCRATCH / "hang.c").write_text(
    r"""
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static void hang(int f) {
  char link[40], path[400] = {0};
  if (!getenv("BAD")) return;
  sprintf(link, "/proc/self/fd/%d", f);
  readlink(link, path, 399);
  while (strstr(path, "/cluster/node-3") && !access(getenv("BAD"), F_OK)) usleep(100000);
}
long pwritev(int f, const void* v, int n, long at) { hang(f); return syscall(SYS_pwritev, f, v, n, at, 0); }
long write(int f, const void* v, size_t n) { hang(f); return syscall(SYS_write, f, v, n); }
"""
)
must("cc", "-shared", "-fPIC", "hang.c", "-o", "hang.so")
job = program(
    r"""
#include <cstdio>
#include <tarn/tarn.hpp>
int main() {
  const auto a = tarn::open<long, 2>("a");
  tarn::forall(a.domain(), [=](tarn::Index i, tarn::Index j) { a(i, j) += 1; });
  std::puts("saved");
}
"""
)
c = Cluster(4)
kill(c, 3)
start(c, 3, env={"LD_PRELOAD": f"{SCRATCH}/hang.so", "BAD": f"{SCRATCH}/bad"})
settle(c)
prepare(c, "tarn.create('a', (64, 64), 'int64', block=(1, 64))")
time.sleep(5)
(SCRATCH / "bad").touch()
done = c.run(job, limit=25)
states = [n["state"] for n in status(c)["nodes"]]
(SCRATCH / "bad").unlink()
verdict(
    done.stdout.strip() == "saved", f"the loop: {done.stdout}{done.stderr[-200:]}; nodes {states}"
)

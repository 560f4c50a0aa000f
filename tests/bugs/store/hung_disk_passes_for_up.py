"""On one machine too, a node whose disk hangs under a program's executable is `failing`."""

import time

from _nodes import kill, prepare, settle, start, status, until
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
cluster = Cluster(4)
kill(cluster, 3)
start(cluster, 3, env={"LD_PRELOAD": f"{SCRATCH}/hang.so", "BAD": f"{SCRATCH}/bad"})
settle(cluster)
prepare(cluster, "tarn.create('a', (64, 64), 'int64', block=(1, 64))")
time.sleep(10)  # Until the store writes nothing that would show the hang.
(SCRATCH / "bad").touch()
running = cluster.start(job)
is_failing = until(lambda: status(cluster)["nodes"][3]["state"] == "failing", 60, 0.5)
(SCRATCH / "bad").unlink()
said = "".join(running.communicate(timeout=120)).strip()
verdict(is_failing and said == "saved", f"node 3 was failing: {is_failing}. Then the loop: {said}")

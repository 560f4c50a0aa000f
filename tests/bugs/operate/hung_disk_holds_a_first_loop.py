"""A disk that hangs while the cluster is idle holds up no new program's first loop."""

import time

from _lab import Lab, until
from rig import SCRATCH, must, program, verdict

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
  while (strstr(path, "/data/node-3") && !access(getenv("BAD"), F_OK)) usleep(100000);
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
lab = Lab(4)
lab.stop_node(3)
lab.before = ("env", f"LD_PRELOAD={SCRATCH}/hang.so", f"BAD={SCRATCH}/bad")
lab.start_node(3)
until(lab.serves, 30)
lab.python("import tarn; tarn.create('a', (64, 64), 'int64', block=(1, 64))")
time.sleep(10)  # Until the store writes nothing that would show the hang.
(SCRATCH / "bad").touch()
done = lab.run(job, limit=120)
(SCRATCH / "bad").unlink()
verdict(done.stdout.strip() == "saved", f"the loop: {done.stdout}{done.stderr[-200:]}")
